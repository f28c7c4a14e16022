# A restart of two replicas of four waited for a dead neighbour

**Found by** a model tester (restarts and restores), in the fix for k1-undetected-rollback.

**Symptom.** With one neighbour dead, a ledger of four stopped when its leader restarted together with a follower, or while one was down.

**Cause.** The leader required a majority that had kept running. One member of every majority is enough, because the recovery rule then finds every
committed entry. That differs for four and six.

**Fix.** It requires that. A member whose log a forced recovery has abandoned no longer counts; that part is by reading, and has no test.

**Test.** `TestRestartOfHalfOfTheReplicasNeedsNoWitness`.

**Cost.** None.
