# A link's rate limit was stored under an idempotency key

**Found by** a model tester (review of fixes). A regression of 5554f86.

**Symptom.** The resend of 40 keyed lines over a link of 2/s stopped at line 12, and every repeat returned the same `rate_limited`.

**Cause.** The new refusal was an operation's result, and a key keeps its first result.

**Fix.** A block never refuses the only operation of a transaction for a link's limit. The leader refuses such a send at admission instead, which stores nothing, and both SDKs repeat it.

**Failed attempt.** Refusing the whole transaction in its block passed the script. The simulator rejected it (seed 21783): a valid transaction in a block must get its results.

**Not fixed.** A Go producer's unordered message that shares its transaction with others still fails with `rate_limited`. Sending it again would save it after the producer's later messages.

**Test.** `TestLinkRateLimitIsNotStoredUnderAKey`.

**Cost.** Single sends that were admitted for one block could [exceed the share](keyed-sends-bypass-link-share.md). A single call is not delayed, so such calls can still build a backlog.
