# After a rate limit was lowered, a new leader revived a repaid debt

**Found by** a model tester (clients), on 4201d2d8.

**Symptom.** A client sent 1,200 messages at a limit of 5,000/s. After a change to 10/s and a leader's failure, its next send waited 120 s.

**Cause.** Each replica repaid its record of the debts only at the next charge, and then at the new rate.

**Fix.** A revision first repays them at the former rates.

**Test.** `TestLowerRateLimitRevivesNoRepaidDebtAtANewLeader`.

**Cost.** None.

## The rest of that kind

**Found by** a model tester (core), on e2c397d6, 3 runs of 3 each. A client sent 1,000 messages in one transaction at a limit of 5/s. The limit was removed or raised to 10,000/s for 10 s, and then set to 5/s again.
Another client's five messages then expired on the idle link. After a raise, the first client was also refused for 200 s.

**Cause.** Only the source's debts followed a revision, and its repayment rate changed only at the next send. The receiver's token bucket counted the whole time since its last batch at the newest limit.

**Fix.** A revision refills that bucket at the former limit, or starts it anew if there was none, and sets the source's rates from the new registry. Admission is not part of a block, so no rule changes.

**Test.** `TestInterimRateLimitRepaysTheDebtsAtBothEndsOfItsLink`. Both cases failed without the fix, and the tester's two scripts pass with it.
