# A write that waited for one link held unrelated writes of its Go client

**Found by** a model tester (clients). It ran the first case and read the other two, which then showed on a fake ledger.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Behind 402 `borrow` calls over a link with `rate_limit: 10`, a call of `governance` took 41 s | All applications but the inbox shared one producer | Each application in the registry has its own | `TestInboxCallDoesNotWaitBehindARateLimitedCall` |
| Eight keyed sends of 1 MiB that waited for a link blocked a keyed send to another destination | They filled the 8 MiB for keys' own transactions | A send above 512 KiB shares a transaction, so the 16 that do not always fit | `TestLargeKeyedSendsThatWaitForALinkDelayNoOtherDestination` |
| A recovering channel at the head of a producer's queue held its other destinations | A batch ended at the first message that its channel did not admit | A recovery holds only its destination | `TestRecoveringChannelDelaysNoOtherDestination` |

**Cost.** A client takes one producer of its share per application that it calls, and one for large keyed sends.

**Fixed later.** Keyed calls always take their keys' own transactions, so 768 or 8 MiB of them that waited for a link held the other keyed calls to that ledger.
Each keeps its stream while it waits, so a full bound per application would exceed the client's share of streams, and a fraction of the common one fails once two applications wait.
Each known application now has a reserve of 16 calls or 1 MiB, and a call takes the common bound or its reserve, whichever is free first. `TestWaitingKeyedCallsHoldNoneOfAnotherApplication` was the expected failure.

**Cost.** Up to 16 more streams per busy application, and a second goroutine per waiting call. While the common bound is held, another application saves at most 16 keyed calls per finality delay.

**Open.** Keyed calls of one application still wait for each other, as its calls without keys do (`TestKnownIssueWaitingKeyedCallsHoldThoseOfTheirApplication`).
A model tester (recent fixes) started 1,500 for a link with a `rate_limit` of 5, and a call that sends nothing missed its timeout of 8 s in 3 of 3 runs. No fix was tried.
