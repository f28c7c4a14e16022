# After a rate limit was lowered, a new leader revived a repaid debt

**Found by** a model tester (clients), on 4201d2d8.

**Symptom.** A client sent 1,200 messages at a limit of 5,000/s. After a change to 10/s and a leader's failure, its next send waited 120 s.

**Cause.** Each replica repaid its record of the debts only at the next charge, and then at the new rate.

**Fix.** A revision first repays them at the former rates.

**Test.** `TestLowerRateLimitRevivesNoRepaidDebtAtANewLeader`.

**Cost.** None.
