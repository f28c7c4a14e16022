# `SubmitStream` ended with a code that means "no effect", and its transaction executed

**Found by** a model tester (public bug reports), on ea271bc.

**Symptom.** A raw client got `not_leader` after a pause of the leader, or `deadline_exceeded` after its own timeout. Its message executed.

**Cause.** The stream ended with the error of its heartbeat or context, also while a committed block waited for finality.

**Fix.** The stream's one exit gives `unavailable` whenever a submitted transaction has no answer.

**Test.** `TestSubmitStreamEndsUnavailableWhileATransactionHasNoAnswer`.
