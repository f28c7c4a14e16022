# An ordered producer got only `rate_limit` messages per finality delay

**Found by** a model tester (review of fixes). A regression of [an earlier fix](rate-limit-skips-ordered-messages.md).

**Symptom.** With a limit of 200/s and a finality delay of 12 s, 1,500 lines at 50/s took 108 s instead of 43 s.

**Cause.** The producer kept one transaction in flight, so that none could pass a refused message.

**Fix.** Under rules version 3 [the ledger prevents that](link-rate-limit-skips-ordered-messages.md), so the producer pipelines, paced at the ledger's limit.
It halves its rate after a refusal, and doubles it after a finality delay and a second without one.

**Not fixed.** Below rules version 3 it still keeps one transaction in flight: nothing else keeps the order there.

**Test.** `TestOrderedProducerPipelinesUnderARateLimit`.

**Cost.** Each refusal costs up to two finality delays, in which the producer learns of it and drains its window.
