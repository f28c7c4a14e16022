# An outbox to a dead ledger retained all later checkpoints

**Found by** a model tester, by reading.

**Symptom.** While one batch was not released, a ledger kept the checkpoint of every later block.

**Cause.** A batch needs its checkpoint for a certificate, and the queue of checkpoints releases only a prefix.

**Fix.** Under rules version 3, pruning copies the checkpoints of a link's old batches to a queue of that link, and releases the copies after the batches.

**Rejected.** A checkpoint can be computed from its batch, but one request of a watcher would then hash up to 2,048 bodies.

**Tests.** `TestOutboxToADeadLedgerRetainsOnlyItsOwnCheckpoints`. `TestRelayerResumesAfterPruning` is unchanged.

**Cost.** One copy per block with an old batch, so `outbox_bytes` bounds their number.
