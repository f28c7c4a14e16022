# Two replicas with stalled state commits handed the leadership to each other

**Found by** a model tester (the core).

**Symptom.** With the state fsyncs of two replicas of five blocked, the leader changed between them every 2 s, and every send was refused.

**Cause.** The [handover](stalled-commit-keeps-leader.md) compared each follower with the stalled leader's own height, and a tie went to the lowest Raft ID.

**Fix.** A leader that has stopped applying chooses the responsive follower with the highest applied height.

**Test.** `TestStalledLeaderDoesNotHandOverToAStalledFollower`.

**Cost.** None.
