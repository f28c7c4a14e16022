# A restored ledger applied a block that was never committed

**Found by** the simulator and admitted in the manual. A model tester (restore) showed it on ea271bc with the documented procedure.

**Symptom.** A leader that was cut off had proposed a loan request, which the others let expire. Only its disk survived. The restored ledger granted the refunded loan.

**Cause.** The most advanced log becomes the floor, and the first leader commits all of it.

**Fix.** When a poll ends without a current member and the process knows a later incarnation than its state, the replica truncates its log and stores that incarnation's first term in
the same write. Peers that see the term do the same, and no poll ends while it has the answer of a log that was not truncated. A replica keeps the entries up to its stored commit index,
and those that a majority of the answers have in the entry's own term. The stored index is safe to use, because an append is one record with one checksum.

Truncating to the stored state, as the design review proposed, would drop up to 30 s of a crashed survivor's blocks.

**A failed attempt.** A survivor that learned of the restore only from its peers had joined first, which reset its commit index, and it dropped a final block. It now remembers the stored index.

On several hosts the survivor's directory lacks the revision, and it still applied the block. So a replica now [asks other ledgers](../operations/uncommitted-block-applied-on-dedicated-hosts.md) for revisions before it joins, for up to 1 s.

A group that starts without the revision [drops the block when it gets the revision](../restore/start-before-restore-keeps-uncommitted-block.md).

**Tests.** `TestRestoreAppliesNoUncommittedBlock`, `TestRestoreKeepsBlocksThatMajorityAcknowledged`, `TestSurvivorWithoutTheRevisionFileAppliesNoUncommittedBlock`. The crash tests of `internal/storage` include a truncation.

**Cost.** The last blocks of a survivor that crashed can be dropped although they were committed, and count as lost blocks. A forced restore waits 2 s longer.
