# Later batches evict a lost batch at a skipped witness

**Found by** a model tester (witnesses). **Narrowed here, and [fixed](hidden-evidence-of-a-rollback.md) under rules version 5.**

**Symptom.** A rolled-back ledger was cut off from its witness, and the operator skipped that witness. Relayers delivered 10 new batches, 4.3 s apart.
The ledger kept serving after the partition ended. With 4 batches it stopped.

**Cause.** Each pause of 4 s on a link counted as an outage, and the witness retained the batches before the last 8.

**Partial fix.** The witness retains the last 8 for each of eight classes of duration: from 4, 8, 16 and so on up to 512 s. That includes everything
that it retained before. Only pauses of the outage's own class now evict its batch.

**Cost.** Up to 56 more checkpoints per inbound link, in the state and in each answer.

**Why the rest stayed.** Argued, not built. The witness cannot tell which pause was a restart, so a larger bound only moves the limit. Retention until the
sender has asked needs a transaction for each query, and a bound for a sender that never asks. A relayer could show the sender the retained batches,
but they are uncertified, so one relayer could then stop an intact ledger. A fix needs the sender's restarts in its signed batches, a new format.
Withholding batches until the witness has answered would close the link in exactly the partition for which the operator skips it.

**Tests.** `TestBatchesAfterShorterPausesDoNotEvictALostBatch` has the first workload, and fails without the classes.
`TestKnownIssueLaterBatchesEvictALostBatchWithoutACertificate` now pauses for 130 s instead of 5 s. Its control with 4 batches requires the stop.
