# A skip for an intact ledger let a rolled-back one serve

**Found by** a model tester (witnesses).

**Symptom.** `health` advised `ledger skip-witness w` for an intact, restarted ledger. That command also ended the stop of a rolled-back neighbour of
w, which then confirmed an ID a second time.

**Cause.** A regression of 8fe0c04, in which a skip dismisses uncertified evidence. Without `--ledger` the request goes to every ledger.

**Fix.** Without `--ledger`, a skip ends neither a stop nor the wait for a witness that contradicts the ledger.

**Test.** Both cases of `TestPrintedRemedyForAForgedBatchOutlastsTheNextRestart` fail without the fix.

**Cost.** None.
