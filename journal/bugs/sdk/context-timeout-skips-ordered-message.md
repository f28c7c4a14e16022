# `Client.Send` skipped an ordered message whose context had ended

**Found by** a model tester (clients), on 95d6ff7.

**Symptom.** The context of message 4 ended while it was in flight, and the source then refused it with `paused`. Messages 1 to 3 and 5 to 8 executed.

**Cause.** `awaitResult` released the channel's barrier at the result, and ignored its error. Only an abandoned transaction started a resend.

**Fix.** If a message without a key ends with a transient refusal and no effect, `awaitResult` starts its resend before it releases the barrier.
That covers a refusal of the operation and one of the whole transaction.

**Tests.** `TestRefusalAfterTheEndOfTheContextSkipsNoOrderedMessage`.

**Cost.** The channel waits until the source has saved the message.
