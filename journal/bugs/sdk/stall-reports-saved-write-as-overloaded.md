# A stalled write was reported as refused, and was saved

**Found by** a model tester (clients and applications), on ea271bc.

**Symptom.** 6 or 7 of 30 large calls failed with `overloaded`, without `fate unknown`, and minted their tokens.

**Cause.** At a stall the producer ended its stream with the stored error of an earlier refusal. It then took that for the replica's own end of the stream,
which refuses every unanswered transaction.

**Fix.** Only an error that the stream has received counts as a refusal. A stalled producer transmits nothing more, and waits for the answers to its last transmissions.

**Test.** `TestStallAfterAnOverloadRefusalIsAnUnknownFate`.

**Cost.** Such a write can fail later by one finality delay plus `FailoverTimeout`.
