# Forced recovery continued from a lagging disk although an intact one had every block

**Found by** a model tester (several hosts), on ea271bc.

**Symptom.** Three disks of five were lost. `up --force-recovery`, on one host after the other, continued from the fourth, which lagged, before the fifth had started.

**Cause.** After 2 s, any majority of answers was enough, and empty disks counted.

**Fix.** A committed entry can be missing from the answers only if the empty disks and the silent members are a majority. In that case a forced replica waits for the silent
members, however long they take to start or to open their disks. `--lost-replicas` names those that will not return.

**Backups.** An old disk does not look empty, so a majority that started forced from backups did not wait for a survivor. Copies later counted like empty disks, but a known restore still ended the wait,
on the guess that its operator had accepted the loss. The manual promises the opposite. A forced replica that knows of a restore now waits for every member that is not named, also on snapshots that look like originals.
`up` names a restored ledger's replicas that ran from its directory and have no data there, so the procedure on one machine needs no flag.

Volume snapshots without a restore had the same bug for longer: see [their entry](forced-snapshots-skip-survivor.md).

**Tests.** `TestForcedRecoveryWaitsForDiskThatMayHaveOnlyCopy`, `TestForcedRecoveryDoesNotWaitForLostReplicas`, `TestForcedRestoreWaitsForAnIntactSurvivor`, `TestForcedRestoreWaitsOnlyForAReplicaWithData`.

**Cost.** A forced recovery with empty disks or a restore, and a member that is gone, needs the new flag.
