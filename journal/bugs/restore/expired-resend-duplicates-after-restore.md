# After a restore, the Go SDK resent a message that a lost block had executed

**Found by** a model tester (the SDKs). A regression of 9073c25.

**Symptom.** A client's clock was 10 minutes ahead. Its producer's second transaction executed, was lost in a restore and had an unknown fate. The destination executed 1, 2, 2, 3.

**Cause.** A restored ledger checks the date of every transaction with `Acknowledged` 0, but the SDK dated only sequence 1 by the ledger's time. Sequence 2 passed as new,
and got `transaction_expired` instead of `rolled_back`, which allows a resend.

**Fix.** Every transaction with `Acknowledged` 0 has the ledger's time. In TypeScript, only sequence 1 has that value.

**Test.** `TestTransactionThatAcknowledgesNothingHasTheLedgersTime`.

**Cost.** If a ledger's time steps forward by over an hour, all transactions from before a producer's first answer can expire, instead of only the first.
