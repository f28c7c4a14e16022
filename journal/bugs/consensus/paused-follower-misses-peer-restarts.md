# A follower that had missed restarts waited for its witnesses as a leader

**Found by** a model tester (restarts and restores), in the fix for k1-undetected-rollback.

**Symptom.** A follower was suspended while two peers restarted. Much later, one leader kill beside a dead neighbour stopped the ledger.

**Cause.** Followers exchange frames only at a start, so it first saw the new incarnations in its election.

**Failed attempt.** Repeating a start's poll until each peer had it fixed this case. It did not help a leader that had restarted itself, which knows
of no running member.

**Fix.** A member that has run since a leader served says so to each new leader.

**Tests.** `TestFollowerThatMissedRestartsSucceedsWithoutAWitness`, `TestRestartedLeaderLearnsWhichMembersKeptRunning`.

**Cost.** One frame of a new kind per follower and leader change.
