# An idle restored ledger answered `rate_limited` after the restore's date

**Found by** a model tester (clocks and restore), on e63541c. It is a regression of [restore-undoes-accepted-clock-step.md](../clocks/restore-undoes-accepted-clock-step.md).

**Symptom.** After a restore with clocks 6 s ahead, a send failed with `rate_limited` for its whole timeout of 20 s.

**Cause.** The refusal ends with the first block at or after the restore's date. A refused transaction causes no block.

**Fix.** `GetNextWake` returns that date while it is ahead. The cost is one empty block.

**Rejected by argument.** Comparing the leader's current time: no block stores it, so a later leader could lower the date and admit a transaction that got `rolled_back`.

**Test.** The case "elapsed time without a write" of `TestLostTransactionIsRefusedAfterARestoreThatUndoesAnAcceptedStep` fails without the fix.
