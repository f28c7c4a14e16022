# A Go client's first reconciliation failed with `rolled_back`

**Found by** a model tester (the SDKs).

**Symptom.** `ReconcileRestore` failed once if its `Client` had called `Send` before the restore.

**Cause.** Both use the shared producer, whose ID the restored ledger refuses.

**Fix.** As in TypeScript, it is repeated once after a `rolled_back` without effect.

**Test.** `TestReconciliationReplacesAProducerFromBeforeTheRestore`.

**Cost.** A reconciliation that gets `rolled_back` for another reason is submitted twice.
