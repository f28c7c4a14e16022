# A link's rate limit was stored under an idempotency key

**Found by** a model tester (review of fixes). A regression of 5554f86.

**Symptom.** The resend of 40 keyed lines over a link of 2/s stopped at line 12, and every repeat returned the same `rate_limited`.

**Cause.** The new refusal was an operation's result, and a key keeps its first result.

**Fix.** A link's limit refuses no keyed write. At first the leader delayed it at admission instead, which is [removed](link-share-only-for-producers.md).

**Failed attempt.** Refusing the whole transaction in its block passed the script. The simulator rejected it (seed 21783): a valid transaction in a block must get its results.

**Test.** `TestLinkRateLimitIsNotStoredUnderAKey`.

**Cost.** Keyed sends can [exceed the share](keyed-sends-bypass-link-share.md).
