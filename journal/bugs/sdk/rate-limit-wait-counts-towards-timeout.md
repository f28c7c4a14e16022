# The wait for a link's rate limit counted towards the timeout

**Found by** a model tester (hangs) on 54749450.

**Symptom.** With `--request-timeout 1s`, a batch over a rate-limited link failed with "ledger does not answer" in 5 of 8 runs.

**Cause.** A refusal moved `progressAt` to the end of the wait, and the answer to an earlier transaction moved it back.

**Fix.** `recordProgress` never decreases it. TypeScript has one deadline per request, and did not have the bug.

**Test.** `TestEarlierAnswerDoesNotShortenTheWaitForARateLimit`.
