# TypeScript calls that waited for one link blocked every write to their ledger

**Found by** a model tester (clients).

**Symptom.** Behind 2,000 `borrow` calls over a link with `rate_limit: 20`, a send to another destination took 62 s. Behind 2,000 sends it took 0.8 s.

**Cause.** A refused write left the ledger's 768 slots only if its refusal named a queue. That of a call names none, because the application chooses the destinations.

**Fix.** A call that is refused with a time to retry waits in a queue of its application, and holds a slot only during a try. A new call still gets a try first, because it may have another destination.

**Test.** "calls that wait for a link delay neither a send nor a call of another application" in `retry-after.test.ts`.

**Cost.** Up to 768 more calls per application repeat their tries while a ledger is congested.
