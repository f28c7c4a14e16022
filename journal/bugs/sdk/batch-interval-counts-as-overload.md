# A refusing producer took its own batch interval for an overload

**Found by** a model tester (fixes). A regression of 69c32a66.

**Symptom.** For a minute after a refusal for one link, a producer with `RefuseWhenOverloaded` and `BatchInterval: 1s` refused 508 of 3,000 messages to a healthy destination. With ticks of 1 s it refused about 30.

**Cause.** Its backlog includes the messages that wait for their transaction. They exceeded its bounds of 600 ms and 1 s on an idle ledger.

**Fix.** Both bounds grow by the batch or tick interval, if that is above the longest default tick, 280 ms. The tester's three cases then refused no message, in one run each.

**Test.** `TestWaitForTheBatchIntervalIsNoOverload`.

**Cost.** Under an overload, such a producer's accepted messages wait one interval longer. Nothing changes at the default intervals.
