# A restart of two replicas of four waited for a dead neighbour

**Found by** a model tester (restarts and restores), in the fix for k1-undetected-rollback.

**Symptom.** With one neighbour dead, a ledger of four stopped when its leader restarted together with a follower, or while one was down.

**Cause.** The leader required a majority that had kept running. One member of every majority is enough, because the recovery rule then finds every
committed entry. That differs for four and six.

**Fix.** A leader requires that. After a restore or a forced recovery it counts a peer only by its own report, which one that has abandoned its log does not send.

**Failed attempts.** At first only that member and the comparing leader stopped counting it. A model tester (restarts) made another member lead, which served without its witness and
executed a payment twice (abandoned-survivor-counts-as-running). `TestAbandonedSurvivorDoesNotEndTheWaitOfALaterLeader` has that case.
Giving that member a new incarnation fixed it too, but 16 of the simulator's first 3,000 seeds then never finished their restore.

**Test.** `TestRestartOfHalfOfTheReplicasNeedsNoWitness`.

**Cost.** None.
