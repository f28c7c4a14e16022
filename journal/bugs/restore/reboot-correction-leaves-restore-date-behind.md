# A reboot corrected the slow clocks of a restore, and a lost key executed twice

**Found by** a model tester (clocks and restore), on e63541c. ea271bc has it too.

**Symptom.** A ledger was restored with block time and clocks 6 minutes behind, and rebooted with correct clocks. No step was left to accept, and a lost key executed again.

**Cause.** The correction was part of an unmeasured outage, which did not move the restore's date.

**Fix.** Every `ClockStep` moves that date, at most to its block's time.

**Tests.** `TestLostTransactionIsRefusedAfterARebootCorrectsSlowClocksOfARestore` fails without the fix.
`TestRefusedStepAndRebootAfterARestoreRefuseNoNewTransaction` expected the admission of a transaction that the ledger's blocks do not distinguish from this lost one.
As `TestKnownIssueRebootSoonAfterARestoreRefusesANewTransaction` it has the same steps and expects `rolled_back`.
`TestRebootRefusesNothingIfItsLastBlockFollowsARestoreByMoreThanTheOutage` limits the refusals.

**Cost.** With correct clocks too, a reboot of all machines moves the date by the time since the last block. An unused key or a first transaction that is dated
within that duration after the restore fails with `rolled_back`. The refusal of an unreconciled client's undated writes ends later by as much.

**Still open.** Until block time steps, the lost key is new once block time reaches its date: `TestKnownIssueLostKeyIsNewAfterARestoreWithClocksThatAreBehind`.
