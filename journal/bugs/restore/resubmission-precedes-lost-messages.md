# After a reconciliation, an unknown fate was saved before the lost messages

**Found by** a model tester (the SDKs). A regression against ea271bc.

**Symptom.** A restore lost 1 and 2, and 3 then had an unknown fate. The TypeScript client reconciled and sent 1 and 2. The destination executed 3, 1, 2.

**Cause.** The resubmission of 3 followed the reconciliation, so the ledger no longer refused it. In Go the two raced.

**Fix.** Before it reconciles its channels, each SDK waits for its resubmissions and resends to that ledger, and fails like a delayed message if they do not end.

**Tests.** `TestReconciliationSavesNoUnknownFateBeforeTheLostMessages`, and a case in `clock.ts`.

**Cost.** The reconciliation takes longer by those resubmissions. An operator's reconciliation cannot wait for them, so the restore procedure stops the client first.
