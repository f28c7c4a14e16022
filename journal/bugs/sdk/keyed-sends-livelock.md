# Many concurrent keyed sends failed on a healthy ledger

**Found by** a model tester, on ea271bc.

**Symptom.** With 30,000 concurrent keyed sends of the Go SDK, or 600 of 1 MiB, sends failed after 20 s with `unavailable` or `overloaded`.

**Cause.** Each keyed write has a stream of its own, and all started at once. Those beyond the client's share retried until their timeout, and partial uploads could fill that share.

**Fix.** A client has at most 768 keyed writes or 8 MiB in flight to a ledger. A replica reserves a streamed message at its declared size, so that an admitted upload can finish. The effects were not separated: 12,000 small sends pass without the first, and 200 of 1 MiB without both.

**Tests.** `TestConcurrentKeyedSendsAreSavedOnce`, `TestEnvelopeIsReservedBeforeItsContent`.

**Cost.** One `Client` saves at most 768 keyed writes per finality delay.
