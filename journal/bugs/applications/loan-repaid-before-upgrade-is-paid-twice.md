# A restored lender kept a payment for collateral that lending 1 had released

**Found by** a model tester (the operator's tools).

**Symptom.** A loan was repaid under lending 1. After the upgrade, the lender was restored from an earlier backup. A liquidator then paid 200 and got nothing.

**Cause.** Version 1 stored no recipient, and [version 2](kj6-loan-paid-twice.md) took an empty one for any recipient, so that a repeat of version 1's release succeeds.

**Fix.** A release says whether it is for a liquidation that version 2 took. Such a message never runs under version 1, so a position without a recipient was released for
an earlier payment. The release fails, and the liquidator is refunded.

**Rejected by argument.** Refunding a second repayment too. If the first payment was a repayment, the usual case, the borrower would keep both the collateral and the amount, and the loan could never be closed.

**Limits.** The application's state does not say who received the collateral, so no rule is right in every case. A borrower who repays after a lost liquidation gets nothing
(`TestKnownIssueBorrowerRepaysALoanThatVersion1Liquidated`). A liquidator who repeats their own lost liquidation is refunded, and the loan stays active (`TestKnownIssueRepeatedLiquidationOfVersion1IsRefunded`).
That is new. The fix stays, because the loan's `refund_reason` shows that case, while a payment that was kept left no trace.

**A regression.** A second model tester found that the late failure of a repeated release refunded the same client's later repayment.
The lender now ignores a liquidation's outcome unless the loan is `liquidated`. `TestLateFailureOfALiquidationRefundsNoRepayment` failed before.

**Tests.** `TestLiquidatorOfCollateralThatVersion1ReleasedIsRefunded` failed before. `TestRepeatedReleaseOfALiquidationOfVersion1IsNotRefunded` guards the repeat.

**Cost.** 19 bytes in a liquidation's release.
