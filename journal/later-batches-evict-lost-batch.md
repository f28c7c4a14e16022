# Later batches evict a lost batch at a skipped witness

**Found by** a model tester (witnesses). **Open.**

**Symptom.** A rolled-back ledger was cut off from its witness, and the operator skipped that witness. Relayers delivered 10 new batches, 4.3 s apart.
The ledger kept serving after the partition ended. With 4 batches it stopped.

**Cause.** Each pause of 4 s on a link counts as an outage, and the witness retains the batches before the last 8.

**Why it stays.** Argued, not built. The witness cannot tell which pause was a restart, so a larger bound only moves the limit. Retention until the
sender has asked needs a transaction for each query, and a bound for a sender that never asks. A relayer could show the sender the retained batches,
but they are uncertified, so one relayer could then stop an intact ledger. A fix needs the sender's restarts in its signed batches, a new format.

**Test.** `TestKnownIssueLaterBatchesEvictALostBatch`, whose control with 4 batches requires the stop.
