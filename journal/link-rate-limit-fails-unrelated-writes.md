# A send over a rate-limited link failed a client's unrelated writes

**Found by** a model tester (review of fixes). A regression of a04d70f.

**Symptom.** After a fan-out of 64 messages over a link of 2/s, the same `Client`'s next send failed after 20 s. So did a send over another link, and a local call.

**Cause.** All writes without a key shared one producer, whose transactions wait for the delayed one. The fan-out's debt exceeded the request timeout.

**Fix.** If any link has a limit, the Go SDK has one such producer for each destination, and one for the other writes. A client's debt at a link is at most 10 s of its limit.

**Limit.** With the SDK of ea271bc the other writes still wait for the send, about 11 s after any fan-out. They can fail if the client's own keyed sends are ahead of it.

**Tests.** `TestDelayedSendHoldsBackNoWriteThatAvoidsItsLink`, `TestFanOutDelaysTheNextSendByLessThanARequestTimeout`.

**Cost.** On such a network, one stream per destination in use, and concurrent sends to different ledgers share no transaction.
