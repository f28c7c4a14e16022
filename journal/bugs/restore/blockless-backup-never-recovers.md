# A replica whose log had no block never recovered

**Found by** the control of a model tester's script for mixed releases. It is a regression of e7f674c.

**Symptom.** After a restore, the replica with a backup from before the ledger's first block stayed `recovering`. With a forced majority of three, the
ledger took no message.

**Cause.** The leader found no block up to the follower's last index, and a later one in its state, so `findLastBlockTime` took the block for
compacted. The follower then rejected every append to get a snapshot, which a leader that has compacted nothing never sends.

**Fix.** A log with the base 0 has no compacted block, so the time is 0 and the logs can be compared.

**Test.** `TestBackupFromBeforeTheFirstBlockCatchesUp`.

**Cost.** None.
