# A retirement locked the collateral of open loans, and a retired ledger still took calls

**Found by** a model tester (the operator's tools), and listed without a test.

**Cause.** `ledger retire` counted only messages, and only sends were refused afterwards. A `mint` changed a ledger that cannot be restored.

**Fix.** The command asks the ledger for the totals of `lending`, before and after the draining. Every open loan with it is in either its locked or its lent sum.
`--abandon-loans` skips that. From rules version 5, a retired ledger refuses the calls of every application but one with cursors, whose consumers must finish.

An interface through which any application can object was considered, and not built: it is a new feature, and the existing query answers for the only stock application that locks anything.

**Tests.** `TestLedgerWithAnOpenLoanIsNotRetired` and `TestRetiredLedgerTakesOnlyTheCallsOfQueueConsumers`.

**Cost.** The command needs a client that may query.

**A release that had not arrived.** A repaid loan is in neither sum of its lender, so `--cancel-pending` cancelled its release. A lender that did not answer was not checked at all.
The collateral's ledger knows both cases, so the command now asks every ledger that answers, and those with locked collateral for their first open position with that lender.
That query is decoded apart from the calls, whose errors are part of a block. A replica of an earlier release lacks it, and the command then refuses.
`TestLenderIsNotRetiredBeforeItsReleaseHasArrived` has both cases, and replaces the expected failure, which set the phases without the command.

**Earlier rules.** `activate-rules` skips retired ledgers, so one that 54749450 had retired took calls for good. Its leader now refuses them at admission, which changes no block.
That had been rejected because it would refuse repeats too. But the leader knows the producer's last sequence, so a repeat is still admitted and gets its stored response
(`TestLedgerRetiredUnderRulesVersion4AdmitsOnlyRepeatsAndTheCallsOfQueueConsumers`). The cost is that a new transaction with such a call is refused as a whole, also if it commits an inbox
(`TestKnownIssueRetiredLedgerRefusesACommitWithAnotherCall`). Admission cannot fail one operation, and admitting the transaction would run the other call.
