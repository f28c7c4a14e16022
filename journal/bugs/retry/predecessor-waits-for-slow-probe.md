# An ordered message expires while its predecessor waits for a slow probe

**Found by** a model tester (failover), also on ea271bc.

**Symptom.** A channel alternated timeouts of 60 s and 240 s. Its hub died, and the alternate path took 15.8 s. 26 to 28 of 40 messages failed, and the channel closed. With 60 s for all, none failed.

**Cause**, by reading. Each timeout has its own group, and `avoidPath` and `canWaitForProbe` use only that group's deadlines. The 60 s group resends at once, but its messages wait at the destination
for predecessors in the other group. That one waits about 35 s for its probe, so its resend arrives about 68 s after the send. `resendPredecessor` only advances a resend that has started.

**Still open.** No fix was tried. A group that resends for a deadline would have to move its predecessors' groups too. Those can hold the messages of other channels,
which would then leave a path that may work for a slow and untested one. Copying an untested route between groups [has caused expiries](idle-channel-copies-dead-alternate.md).

**Test.** `TestKnownIssuePredecessorWaitsForASlowProbe` shows it, with equal timeouts as its control.
