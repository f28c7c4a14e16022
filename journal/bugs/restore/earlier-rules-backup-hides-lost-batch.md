# A lost batch did not stop a ledger whose backup preceded rules version 3

**Found by** a model tester (witnesses).

**Symptom.** A ledger started from a backup from before `registry activate-rules`, and served after a skip. It did not stop when the witness returned
with a lost batch.

**Cause.** The first block after the restart installed the activation. It had the earlier rules, so it recorded no restart point, and the next point's
outage began after the lost block.

**Fix.** A block that activates rules version 3 during the wait records a restart point whose outage has no lower bound. A stop still needs a
checkpoint that the chain lacks, so no true batch stops an intact ledger.

**Test.** `TestLostBatchStopsALedgerWhoseBackupPrecedesRulesV3`. Its rolled-back case fails without the fix, and its other case requires service.

**Cost.** For that one restart, a forged batch may have any earlier date. Its forger could already choose one in the outage.

**Limits.** A ledger that learns of the activation only when it serves has restarted under the earlier rules, where no batch stops it. By reading, more
than 64 blocks in one wait evict its first restart point; that was not reproduced.
