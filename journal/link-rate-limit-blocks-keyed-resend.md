# A link's rate limit was stored under an idempotency key

**Found by** a model tester (review of fixes). A regression of 5554f86.

**Symptom.** The resend of 40 keyed lines over a link of 2/s stopped at line 12, and every repeat returned the same `rate_limited`.

**Cause.** The new refusal was an operation's result, and a key keeps its first result.

**Fix.** If a link's limit fails the only operation of a transaction, a send or a call, the ledger refuses the whole transaction and stores nothing. Both SDKs already repeat such a transaction.

**Not fixed.** An unordered message that shares its transaction with others still fails with `rate_limited`. Sending it again would save it after the producer's later messages.

**Test.** `TestLinkRateLimitIsNotStoredUnderAKey`.

**Cost.** Each repeat takes room in a block.
