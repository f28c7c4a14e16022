# A follower that had missed restarts waited for its witnesses as a leader

**Found by** a model tester (restarts and restores), in the fix for k1-undetected-rollback.

**Symptom.** A follower was suspended while two peers restarted. Much later, one leader kill beside a dead neighbour stopped the ledger.

**Cause.** Followers exchange frames only at a start, so it first saw the new incarnations in its election.

**Fix.** A started replica polls each peer until that peer's frames name its incarnation.

**Test.** `TestFollowerThatMissedRestartsSucceedsWithoutAWitness`.

**Cost.** Up to two frames per second to a peer that has been down since that start.
