# A ledger that had never started kept restarted ledgers from serving

**Found by** a model tester (the operator's tools), in the fix for k1-undetected-rollback.

**Symptom.** Between `ledger add` and the new ledger's first start, a restart of the network left every ledger waiting.

**Cause.** The other end of a pending link counted as a witness.

**Fix.** It counts only if the ledger has no other witness. If lost blocks activated the link, another witness passes that revision, and the neighbour
counts from then on.

**Test.** `TestRestartedLedgerDoesNotWaitForTheNeighbourOfAPendingLink`.

**Cost.** None.
