# A TypeScript status lacked the result of a message that settled between two reads

**Found by** repeating the CI stages side by side on eight busy cores. `TestStatusAcrossRestores` failed in one of the first six runs: `waitForOutcome` gave `resultUnknown` although both ledgers were up.

**Cause.** With a known digest, the client reads the destination and then the source. If the message executed and settled in between, it took the source's verdict, which has no result.

**Fix.** After such a pair of answers it reads the destination again, as the Go SDK does. That costs one read, and only when the source has a verdict that the destination has just answered without.

**Test.** "a message that settles between the reads of its two ends has its result" in `status.ts` failed without the fix.
