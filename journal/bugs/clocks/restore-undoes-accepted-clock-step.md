# A restore undid an accepted clock step, and a lost key executed twice

**Found by** a model tester (clocks and restore), on 08e95ba and ea271bc.

**Symptom.** A ledger was backed up while it was 10 minutes behind. Its clocks were corrected, the step was accepted, and a keyed payment executed.
After a restore and a second `ledger accept-clock`, the repeat of the payment executed too.

**Cause.** The step was in the lost blocks, so block time restarted 10 minutes before theirs. The restore's block time was the bound of the lost keys' dates.

**Fix.** Under rules version 3 the bound is the latest of three times:

- the restore's block time;
- the median wall clock at that block, from the corrections that every block already stores. A later block with an earlier wall time lowers it, or
  clocks that were 48 hours ahead would block writes for that long after their correction;
- the restore's block time plus the forward steps since then, which covers clocks that were still behind at the restore. An unmeasured outage [counts too](../restore/reboot-correction-leaves-restore-date-behind.md).

Block time itself is unchanged, so no deadline or window moves. While the bound can still decrease, the refusal is `rate_limited`, because the SDKs
conclude from `rolled_back` that no copy of the transaction is applied later.

**Rejected by argument.**

- Starting a restored ledger from its wall clocks: wrong ones would expire messages early.
- The operator's time in the revision, or a witness's time: one host or neighbour that is ahead would block the writes of a ledger whose own clocks are right.
- Only adding the steps: without an operator, block time reaches a lost key's date by itself.

**Tests.** `TestLostTransactionIsRefusedAfterARestoreThatUndoesAnAcceptedStep` and `TestLostTransactionIsRefusedAfterSlowClocksOfARestoreAreCorrected` fail without the fix.
`TestCorrectionOfClocksThatWereAheadAtARestoreAdmitsNewProducers` and `TestKnownIssueRebootSoonAfterARestoreRefusesANewTransaction` limit the refusals.

**Cost.** A ledger that refuses a forward step at its restore admits no new producer, and so no `ledger reconcile`, until the clocks are corrected, the step is accepted,
or its size has elapsed. A write that is pending at that moment can fail with `rolled_back`. A step that is accepted after a restore also refuses the unused
keys that are dated within its size after the restore.

**Still open.** If block time and most clocks are both behind the lost blocks, nothing in the ledger bounds those blocks' times, and a lost key is new until block time steps.
`TestKnownIssueLostKeyIsNewAfterARestoreWithClocksThatAreBehind` remains.
