# After an outage of an unrelated link, an overload was limited late, and messages expired

**Found by** a model tester (limits): a link was halted for 9 s, and then a hub elsewhere got 1.3 times its capacity, with timeouts of 8 s.

**Symptom.** The first refusal came after 10 to 14 s, and up to 346 of 4,900 accepted messages expired.

**Cause.** Any change in the number of stopped links raised the onset of every limit of every source to 4 s, for a minute.

**Fix.** That rule is deleted with [the other onsets](../../decisions/one-limit-rule.md). Only the stopped queue's own backlog is exempt. The first refusal now comes in second 2 or 3, the median second has a p99 of 1.4 to 1.5 s, and nothing expires (four runs).

**Test.** `TestOutageOfAnUnrelatedLedgerDoesNotDelayALimit` runs a whole network in virtual time. The first refusal comes after 4.2 s with and without the outage; before the fix it came after 11.3 and 4.9 s.
`TestUnrelatedOutageDoesNotDelayALimit` has only the limiter, which no longer learns of other links' outages, so it passes without the fix too.

**Cost.** Resends that overload another hub now make its sources refuse new sends, as any load does.
