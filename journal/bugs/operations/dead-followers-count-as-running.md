# A leader counted dead followers as running

**Found by** a model tester (consensus).

**Symptom.** Two followers of five were killed, and later the rest. After the loss of the leader's disk, a restore dropped the last confirmed block.

**Cause.** `maySuccessorWait` counted a follower's report for the whole term, so the leader proposed no [barrier](../restore/restore-drops-block-of-brief-service.md).

**Fix.** A report counts only while the follower has answered within the last 1.4 s.

**Not covered.** A block that is confirmed within those 1.4 s has no barrier, like the last block before a crash of the whole group.

**Test.** `TestRestoreKeepsTheConfirmedBlockOfALeaderWithSilentFollowers` failed in all 8 seeds before the fix.

**Cost.** The barrier's cost now applies whenever two of five or three of seven members are down.
