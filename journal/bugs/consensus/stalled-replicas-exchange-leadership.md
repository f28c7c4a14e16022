# Two replicas with stalled state commits handed the leadership to each other

**Found by** a model tester (the core).

**Symptom.** With the state fsyncs of two replicas of five blocked, the leader changed between them every 2 s, and every send was refused.

**Cause.** The [handover](stalled-commit-keeps-leader.md) compared each follower with the stalled leader's own height, and a tie went to the lowest Raft ID.

**Fix.** A leader whose log write or applying is stalled chooses the responsive follower with the highest sum of applied height and acknowledged index.
In every handover, a tie goes to the higher applied height.

**First attempt.** The applied height alone, and only after a stall in applying. That chose a follower with a stalled log, which goes on applying for one
finality delay. A leader that stopped, or whose log was stalled, still chose a follower with a stalled state commit.

**Not changed.** A stalled follower can win an election, and under load a stopping leader can choose one that is less than 60 blocks behind. It hands over after 2 s.

**Tests.** `TestStalledLeaderDoesNotHandOverToAStalledFollower`, `TestHandoverSkipsAStalledFollower`, `TestStalledLeaderSkipsAFollowerThatAppliesButDoesNotWrite`.

**Cost.** None.
