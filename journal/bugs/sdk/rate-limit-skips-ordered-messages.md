# A ledger's rate limit left gaps in a producer's ordered channel

**Found by** a model tester, on ea271bc.

**Symptom.** With a limit of 20, the ordered lines of a batch failed from the 21st on. Any later line that met new tokens was saved after the gap.

**Cause.** The limit refuses single operations of an applied transaction, and the producer repeated only refused transactions.

**Fix.** Under a rate limit, a producer has no transaction in flight behind an ordered message, and queues the refused messages again.

Messages in flight, `backlog_full` and `paused` needed [a second fix](link-rate-limit-skips-ordered-messages.md).

**Tests.** `TestRateLimitDelaysAProducersOrderedMessages`, `TestRateLimitSkipsNoOrderedLineOfABatch`.

**Cost.** [Below rules version 3](rate-limit-throttles-ordered-producer.md), such a producer saves at most `rate_limit` messages, and at most 4,096, per finality delay. With a delay above 1 s that is less than the limit allows.
