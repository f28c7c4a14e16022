# A message that awaited `resolve` seemed not to have left its source

**Found by** a model tester.

**Symptom.** After its destination's restore, an executed message had every hop as "not passed", which suggests `resolve --as failed`.

**Cause.** Such a message is not traced, and its hops kept their zero values.

**Fix.** They are `unknown`. A trace of the latest attempt would not tell how far an earlier one got.

**Test.** `TestResolutionAgreesWithTheDecisionOfTheDestination`.
