# A snapshot deleted a returned disk

**Found by** a model tester (log comparison), by reading.

**Symptom.** In a simulated group, a disk with lost blocks returned to a rolled-back ledger that had served without a restore. A snapshot replaced it,
and nothing was set aside.

**Cause.** The logs were compared only for an append that Raft would accept. This follower rejected the first one, and the leader's next index was
before its base.

**Fix.** Before its first rejection, a follower has the leader compare its last proven entry. A log that ends before the leader's base with a later
term than the base's differs too.

**Not fixed.** Any other disk whose proven entries the leader has compacted looks like that of a lagging follower. The ledger must have been rolled
back, and have served past those indices without a restore. Keeping every replaced generation would cost each lagging follower a second copy of the
state. A record of all earlier leaders in the state's metadata could tell the two apart, but ea271bc could not install such a snapshot during a
rolling restart. Neither was built.

**Tests.** `TestSnapshotDoesNotDeleteAReturnedDisk` failed in all 4 seeds. `TestKnownIssueSnapshotDeletesAReturnedDiskBeforeTheLeadersBase` is
expected to fail.

**Cost.** One more round trip before a lagging follower catches up with a leader.
