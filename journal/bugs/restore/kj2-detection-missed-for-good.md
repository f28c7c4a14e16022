# After 30 s without its witness, a rolled-back ledger was never stopped

**Found by** the simulator, and shown by a model tester (restore), on ea271bc.

**Symptom.** The ledger served with a balance of 16 instead of 2,016, and `health --strict` passed after the witness was back.

**Cause.** A witness keeps the checkpoints before the last four gaps in block time. The rolled-back ledger's new checkpoints evicted the lost one. And the ledger dropped evidence of a height that it had pruned.

**Fix.** The ledger [no longer serves](k1-undetected-rollback.md) without the witness. If the operator skips it, a relayer shows each new leader a witness's checkpoints before it gives that witness new ones.
Under rules version 3 the ledger also records the height and time of its last 64 restarts. A checkpoint at or above such a height and before that time is of a lost block, even after pruning.

**Test.** The tester's script now fails in its set-up, because the ledger refuses the calls that it needs. `TestEvidenceOutlastsASkippedWitness` has the same partition and ten gaps instead of six, after a skip,
and a second case that prunes the lost height. It fails without the relayer's comparison, and without the record of restarts.

**Cost.** One request per neighbour after each leader change.
