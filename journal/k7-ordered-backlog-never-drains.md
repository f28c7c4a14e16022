# An ordered backlog never drained after an outage

**Found by.** The scenario runs, then a model tester (record against promises).

**Symptom.** 20,000 to 30,000 messages stayed in flight after a 10 s outage at 4,000 per second.

**Cause.** While a channel has early messages each arrival is stored too, and a block decided at most 1,024 stored ones.

**Failed attempt.** Bounding the drain by work alone broke `TestDrainIsBoundedPerBlock`: a block without arrivals need not do more than before.

**Fix.** Under rules version 3 a block may also decide twice as many as it stored, with the budget of execution that those left unused. The second
check of the chain stays, because an epoch can end without a revision.

**Test.** `TestBlockDecidesMoreEarlyMessagesThanItStores`.

**Cost.** The sum of a block's budgets is unchanged. A stored message costs more CPU than one that executes at once, so a destination near its CPU
limit can still fall behind.
