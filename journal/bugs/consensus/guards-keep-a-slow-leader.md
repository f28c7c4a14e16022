# The balancer's guards kept a leader on a slow or saturated machine

**Found by** a model's design review, and reproduced on real processes by a model tester (limits).

**Symptom.** After three elections, a leader stayed on a throttled disk for 45 s. One run in three on 32 × 2 cores had a p99 of 16 s, with a hub's leader on a saturated machine. Its log did not say why it stayed.

**Causes.** Every new leader spent one of the four free moves. A leader with over 60% of its machine's CPU time never moved to an equal machine. Two followers excluded each other if one had the better disk and the other the better network.

**Fix.** The successor of a planned move announces itself to the other members, and only that election counts. A candidate must be no slower than the leader; one that is slower than another candidate only has a small weight.
A saturated leader moves to a machine with less load of other processes. A leader logs every 5 s why it stays. [The decision](../../decisions/leader-balancing.md#late-leaders) has the quicker moves of the same change.

**Tests.** `TestLeaderLeavesASlowDiskAfterElections`, `TestLoadThatFollowsTheLeadershipMovesItAtALimitedRate`, `TestSaturatedHolderMovesToLessOtherLoad` and `TestCandidatesThatOutpaceEachOtherAreComparedWithTheHolder`.

**Cost.** A member of an earlier release does not pass the announcement on, so a mixed group may make more than four moves in a row.
