# TypeScript reported an unknown result as an empty one

**Found by** a model tester, as a lead.

**Symptom and cause.** With the destination down, an execution had an empty `result`, and no field told that from an application's empty result.

**Fix.** `resultUnknown`, as in Go.

**Test.** "an execution that only the source reports has an unknown result", in `TestStatusAcrossRestores`.

A model tester (clients) found that both SDKs omitted the mark for an application error without its text. `TestEveryExecutionWithoutItsRecordHasAnUnknownResult` and `responses.test.ts` cover that.
