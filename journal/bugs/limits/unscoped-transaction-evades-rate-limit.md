# Any client could evade a link's rate limit by omitting the scope

**Found by** a review of changed tests: [changed-tests-rules-4-overload.md](../../reviews/changed-tests-rules-4-overload.md).

**Symptom.** 128 unscoped single sends per second over a link with a limit of 10 expired another client's message.

**Cause.** Admission exempted unscoped transactions from a link's `rate_limit`, because an SDK of 635ed7f does not wait for it beyond its request timeout. Nothing proves which SDK signed a transaction.

**Fix.** From rules version 5 on, admission refuses them like scoped ones. Saving such a send and withholding its attempt was not built: it would keep a second limiter for one old SDK.

**Test.** `TestUnscopedSendsDoNotEvadeTheRateLimitOfALink`, which was the expected failure.

**Cost.** An SDK of 635ed7f or earlier that stays above its share for its whole request timeout gets `rate_limited`, without an effect.
