# A retirement locked the collateral of open loans, and a retired ledger still took calls

**Found by** a model tester (the operator's tools), and listed without a test.

**Cause.** `ledger retire` counted only messages, and only sends were refused afterwards. A `mint` changed a ledger that cannot be restored.

**Fix.** The command asks the ledger for the totals of `lending`, before and after the draining. Every open loan with it is in either its locked or its lent sum.
`--abandon-loans` skips that. From rules version 5, a retired ledger refuses the calls of every application but one with cursors, whose consumers must finish.

An interface through which any application can object was considered, and not built: it is a new feature, and the existing query answers for the only stock application that locks anything.
Refusing calls at admission would cover rules version 4, but refuses whole transactions, with their repeats and other operations.

**Tests.** `TestLedgerWithAnOpenLoanIsNotRetired` and `TestRetiredLedgerTakesOnlyTheCallsOfQueueConsumers`.

**Cost.** The command needs a client that may query.

**A release that had not arrived.** A repaid loan is in neither sum of its lender, so `--cancel-pending` cancelled its release. A lender that did not answer was not checked at all.
The collateral's ledger knows both cases, so the command now asks every ledger that answers, and those with locked collateral for their first open position with that lender.
That query is decoded apart from the calls, whose errors are part of a block. A replica of an earlier release lacks it, and the command then refuses.
`TestLenderIsNotRetiredBeforeItsReleaseHasArrived` has both cases, and replaces the expected failure, which set the phases without the command.

**Left.** A ledger that was retired under rules version 4 still takes calls (`TestKnownIssueLedgerRetiredUnderRulesVersion4TakesCalls`).
