# An idle producer refused the lost messages after a reconciliation

**Found by** a model tester (the SDKs).

**Symptom.** A Go producer was idle during a restore. After `ReconcileRestore`, its first lost message failed with `rolled_back`, and the channel stayed stopped until `Flush`.

**Cause.** The producer still had its ID from before the restore.

**Fix.** A producer without a transaction in flight takes a new ID if its current one precedes the client's first reconciliation of the incarnation.
No transaction is signed again. TypeScript already repeats such a write with a new producer.

**Test.** `TestIdleProducerSavesTheLostMessagesAfterAReconciliation`.

**Cost.** A producer that stays idle through a second restore gets no `rolled_back` for its next unordered message, like a new producer. Its ordered messages are refused as before.
