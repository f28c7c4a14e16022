# A restore set aside machine snapshots from before a replacement

**Found by** a model tester (operator tools), as a lead from reading d6840f4.

**Symptom.** Replicas that were restored together with their `run/` directories started empty.

**Cause.** `run/NAME.generation` went back too, so the start took the disk for the one that the replacement must empty.

**Fix.** A disk is kept if the ledger's last restore follows the replica's last replacement. It is then an old disk like any other.

**Limit.** The host needs the restore's revision before that start. With only the replacement's, its files equal those of a replica that has moved
back, whose disk must be emptied. The manual's step 4 now says so.

**Tests.** `TestRestoreKeepsMachineSnapshotsFromBeforeAReplacement`.

**Cost.** A replica's start decodes the revisions once more.
