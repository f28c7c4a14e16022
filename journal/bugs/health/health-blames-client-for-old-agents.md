# `health` blamed its client for agents that ran 2c549c8

**Found by** a model tester (the operator's tools).

**Symptom.** An upgrade missed the relayers. Messages stayed pending, and `health` reported `unauthorized` for a valid client.

**Cause.** 2c549c8 closes a client's connection without a report, as later releases do for a client that they refuse.

**Fix.** Under the first rules version, and if another process gives this client a report, the cause is `mixed_releases`.

**Test.** `TestAgentWithoutReportsIsAnEarlierReleaseDuringAnUpgrade`.

**Cost.** Under those rules, a process that lacks the client's revision gets that cause too. The reason names both.
