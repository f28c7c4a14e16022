# A disk with the lost blocks that returned before the restore was overwritten, or blocked the restore

**Found by** tests of two leads of model reviewers: a second forced recovery reuses a history's terms, and so does a start that lacks the newest of two restores.

**Refuted.** After the restore the reused terms do no harm. The ledger stops, the restore raises the terms, and a disk that returns then is set aside.

**Symptom.** The disk returned between the rolled-back start and the restore. If it won the election, the ledger never took the restore, or the stopped replicas appended its blocks to
their own history. If it lost, and its state preceded the lost blocks, Raft overwrote their last copy.

**Cause.** Logs were compared only across histories. A group that starts from backups reuses the terms of its lost blocks.

**Fix.** A stopped replica compares its applied entries with each new leader, and sets its data aside if they differ. It waits at most 0.8 s for the answer, which ea271bc does not give. Any replica
sets its data aside instead of overwriting a [proven](start-before-restore-keeps-uncommitted-block.md) entry.

**A failed attempt.** Checking only the terms in the leader's appends ended the hang, but missed two histories with equal terms.

**Not changed.** A returned replica that follows a stopped leader and has applied other blocks exits with a different digest, or waits for the restore. Its data stays.

**Later.** This fix was [incomplete](returned-disk-splices-two-logs.md).

**Tests.** `TestOneOfTwoHistoriesWithTheSameTermsIsSetAside`, `TestDiskThatReturnsBeforeTheRestoreIsSetAside`.

**Cost.** One round trip per follower and election of a stopped ledger.
