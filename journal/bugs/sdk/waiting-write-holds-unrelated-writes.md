# A write that waited for one link held unrelated writes of its Go client

**Found by** a model tester (clients). It ran the first case and read the other two, which then showed on a fake ledger.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Behind 402 `borrow` calls over a link with `rate_limit: 10`, a call of `governance` took 41 s | All applications but the inbox shared one producer | Each application in the registry has its own | `TestInboxCallDoesNotWaitBehindARateLimitedCall` |
| Eight keyed sends of 1 MiB that waited for a link blocked a keyed send to another destination | They filled the 8 MiB for keys' own transactions | A send above 512 KiB shares a transaction, so the 16 that do not always fit | `TestLargeKeyedSendsThatWaitForALinkDelayNoOtherDestination` |
| A recovering channel at the head of a producer's queue held its other destinations | A batch ended at the first message that its channel did not admit | A recovery holds only its destination | `TestRecoveringChannelDelaysNoOtherDestination` |

**Cost.** A client takes one producer of its share per application that it calls, and one for large keyed sends.

**Open.** Keyed calls always take their keys' own transactions, so 768 or 8 MiB of them that wait for a link still hold the other keyed calls to that ledger (`TestKnownIssueWaitingKeyedCallsHoldThoseOfOtherApplications`).
Each keeps its stream while it waits, so a bound per application would exceed the client's share of streams.
