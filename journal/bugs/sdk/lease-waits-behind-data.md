# A worker lost its lease behind its own sends or its own handler

**Found by** model testers (consumer groups). Two workers then ran one entry, or with a synchronous handler of 13 s repeated it for ever.

| Case | Cause | Fix |
|---|---|---|
| Go: a call waited 32 s for a link | All calls to a ledger shared one producer | The inbox's calls have their own. One producer per application would grow with the names that callers pass |
| TypeScript: 1,300 sends waited for a link | All writes shared 768 slots, which a waiting send keeps | The inbox's calls have 16 slots of their own |
| TypeScript: a synchronous handler | The renewal's timer shares its event loop | A thread per `consume` renews the lease once a third of it has passed. It opens its own client on first need |

A longer timeout after the first expiry would have needed no thread, and would still have run the entry twice. An error in place of the loop would have weakened the promise.
The thread commits no cursor, so it shares only the lease and its expiry. A paused process pauses it too, and is fenced as before.

The TypeScript SDK also took a failed handshake for an outage, [like the Go one](../archive/archiver-stalls-in-silence.md).

**Tests.** `TestInboxCallDoesNotWaitBehindARateLimitedCall` and the three cases of `TestWorkerAndSubscriptionDoNotHang` failed without the fixes.

**Cost.** One idle thread per TypeScript worker. A program that is bundled into one file has no such thread, and keeps the old behaviour.
