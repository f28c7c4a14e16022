# One burst on a rate-limited link kept a producer stalling

**Found by** a model tester. A regression of [the producer's pacing](rate-limit-throttles-ordered-producer.md).

**Symptom.** A producer sent 5/s over a link of 10/s and 200/s over another. After one burst, the latency on the other link kept reaching 23 s instead of 4.1 s.

**Cause.** The lowered rate counted the messages to all destinations. The queue grew meanwhile, and its release was the next burst.

**Fix.** That rate counts only messages to the destinations that were refused. A ledger's own limit still counts all.

**Limits.** The queue is FIFO, so other messages still wait behind a backlog for a limited link.

**Test.** `TestRateLimitOfOneDestinationDoesNotPaceAnother`.
