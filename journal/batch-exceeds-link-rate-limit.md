# One batch passes a link's rate limit as a whole

**Found by** a model tester, on ea271bc.

**Symptom.** A link that is limited to 5 packets/s passed 1,024 at once. It then waits until they are paid for, so the average holds.

**Cause.** A batch has a block's packets for the link, and the receiver accepts all of it or nothing.

**Not fixed.** By reading; nothing was built. Refusing the batch would block the link for good. The sender could split it, but `FindArrival` locates a message by its sender's height, and would report each as past
the link from the first part on, for minutes. That trades a burst for a wrong answer, unless attempts record their batch, which changes the stored message.

**Tests.** `TestKnownIssueOneBatchExceedsTheRateLimitOfItsLink`, which is expected to fail.
