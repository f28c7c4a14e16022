# A fan-out exceeded the rate limit by its size

**Found by.** A model tester (gateway).

**Symptom.** 1,920 messages were saved in 12 s at a limit of 5 per second.

**Cause.** Each message was charged alone, and an owner's guarantee is charged only while it is positive.

**Fix.** Under rules version 3 a handler's sends are charged in one step.

**Test.** `TestFanOutIsChargedToTheRateLimitInFull`.

**Cost.** None.
