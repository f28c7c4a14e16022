# A send over a rate-limited link failed a client's unrelated writes

**Found by** a model tester (review of fixes). A regression of a04d70f.

**Symptom.** After a fan-out of 64 messages over a link of 2/s, the same `Client`'s next send failed after 20 s. So did a send over another link, and a local call.

**Cause.** All writes without a key shared one producer, whose transactions wait for the delayed one. The fan-out's debt exceeded the request timeout.

**Fix.** The delay of single sends is [removed](../sdk/link-share-only-for-producers.md).

**Failed attempt.** One producer for each destination, and a debt of at most 10 s (b282024). With the SDK of ea271bc the other writes still waited, about 11 s after any fan-out.

**Test.** `TestLinkRateLimitFailsNoSingleWrite`.
