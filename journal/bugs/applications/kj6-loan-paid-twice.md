# A restored lender kept a payment for collateral that was gone

**Found by.** A review of the journal, then a model tester (restore).

**Symptom.** A liquidator paid for a loan that a lost block had closed, got nothing, and was told `executed`.

**Cause.** A release of a released position succeeded, whoever its recipient was.

**Fix.** In lending 2 a position stores its recipient, and a release to another one fails. The lender then refunds the payer and reopens the loan. A
second repayment for the same recipient stands, because the restore undid the first.

**Test.** `TestPayerOfALoanWhoseCollateralIsGoneIsRefunded`.

**Cost.** A refund waits while the pool is too low. A position that version 1 released has no recipient, which is [a bug of its own](loan-repaid-before-upgrade-is-paid-twice.md).
