# Clocks that were behind for a second lowered a restore's date, and a lost key executed twice

**Found by** a model tester (clocks and restore), on e63541c.

**Symptom.** A ledger was restored with correct clocks and a block time 36 s behind them. Two of its four clocks were then behind for 1 s.
Once block time had passed a lost key's date, that key executed again.

**Cause.** The fix of [restore-undoes-accepted-clock-step.md](restore-undoes-accepted-clock-step.md) lowered the restore's wall time to that of any later block, and never raised it.

**Fix.** The state keeps the original value, `MaxWallTime`. A block whose clocks are ahead of block time raises the bound to the restore's block time, plus the steps since,
plus that lag, and at most to `MaxWallTime`. The bound never decreases to less than block time, so `rolled_back` stays permanent.

**Rejected by argument.** Raising the bound to the current wall time: clocks that are corrected from 48 hours ahead to 2 s ahead would block new producers for 48 hours.

**Tests.** Four cases of `TestLostTransactionIsRefusedAfterARestoreThatUndoesAnAcceptedStep`, and `TestRolledBackTransactionStaysRefusedWhenClocksChange`, fail without the fix.

**Cost.** Clocks that were ahead at a restore, were corrected and are ahead again block new producers again, at most until `MaxWallTime`.

**Still open.** A lost key is new while the clocks stay behind, because they look like corrected ones. That is `TestKnownIssueLostKeyIsNewAfterARestoreWithClocksThatAreBehind`.
