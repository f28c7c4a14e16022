# A relayer on a slow link requested the same batches for ever

**Found by** a model tester (the core).

**Symptom.** With relayers at 10 Mbit/s, 28 of 80 messages of 250 kB were undelivered after 7 minutes and 1 GB of traffic.

**Cause.** An agent counted only complete frames as contact. During a large reply it searched for the leader, repeated its queries and dropped the
late replies, so each repeat queued behind the last. In the other direction, the leader dropped the subscription of an agent whose renewal waited
behind a large submission. [The fix for replicas](../consensus/large-blocks-cause-elections.md) had left agents out.

**Fix.** The progress of a frame counts as contact on both sides, and extends a request's timeout by up to a minute. The messages now arrive in 26 s,
and in 54 s at 5 Mbit/s (one run each).

**Tests.** `TestAgentWaitsForASlowLargeReply`, `TestSlowLargeSubmissionKeepsTheSubscription`.

**Cost.** While large frames keep arriving, a lost request is repeated after 63 s instead of 3 s.
