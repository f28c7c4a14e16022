# A large backlog took the slow path too late

**Found by** a model tester (message delivery), in the fixes of failover.

**Symptom.** With the hub dead, 216 of 400 messages of 64 KiB expired, although the other path's floor was half of their timeout.

**Cause.** The group switched about two tries before the last moment. A resend runs at 250 tokens per second until its first acknowledgement.

**Fix.** Once the fast paths have failed, the switch is earlier by the time of the resend, estimated from the count and the oldest message's size.

**Not fixed.** A backlog above 250 tokens per second of the spare time still expires in part. A higher rate brings back retry storms.

**Test.** `TestLargeBacklogTakesTheSlowPathEarlyEnoughForItsResend`.

**Cost.** Such a backlog leaves its preferred path sooner.
