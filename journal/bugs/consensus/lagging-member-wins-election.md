# A member that was far behind in applying could become the leader

**Found by** a model tester, by reading.

**Symptom.** In a test, a follower that acknowledged entries but applied none succeeded the leader, after a crash and after a handover. The ledger then confirmed nothing.

**Cause.** Elections and handovers compared only logs.

**Fix.** A member that applies blocks more than 3 s late leaves its first three campaigns to the others. A handover prefers the followers that are within 60 blocks of the leader's applied height.

**Test.** `TestMemberThatLagsInApplyingDoesNotSucceedLeader`.

**Cost.** If every member lags that far, an election starts about 1.2 s later.
