# A reconciliation let a Go channel skip a later refusal

**Found by** a model tester (the SDKs).

**Symptom.** A second `ReconcileRestore` ended a stop by `paused` from after the first, and the messages executed as 1, 3, 2. And after a
reconciliation, a refused repeat of a key was skipped without an error.

**Cause.** Every reconciliation ended every earlier stop, a regression of 6fa4c17. A reconciled gap stayed in its barrier, where it displaced the next
gap and was then ignored.

**Fix.** Only an incarnation's first reconciliation ends a stop with another code than `rolled_back`. A reconciliation removes the gaps of the
restore.

**Tests.** `TestRepeatedReconciliationEndsNoLaterStop` fails without the fix. `TestReconciledGapHidesNoLaterRefusal` at first passed without it too:
its last message arrived before the refusal, and removed the reconciled gap itself. It now waits for the refusal, and failed 20 of 20 runs without the removal.

**Cost.** One refresh of the registry per reconciliation.
