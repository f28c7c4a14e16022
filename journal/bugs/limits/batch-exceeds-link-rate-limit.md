# One batch passes a link's rate limit as a whole

**Found by** a model tester, on ea271bc.

**Symptom.** A link that is limited to 5 packets/s passed 1,024 at once. It then waits until they are paid for, so the average holds.

**Cause.** A batch has a block's packets for the link, and the receiver accepts all of it or nothing.

**Failed attempt.** Under rules version 3, the sender split a block's packets into batches of at most `rate_limit`. With 1,024 messages through a hub, in the gateway's test network:

| | One batch | Split |
|---|---|---|
| Executed after 2 s | 1,024 | 15 |
| `FindArrival` for the last message, at that time | Accepted, which is true | Accepted, minutes before its batch |
| The hub's outbox | 49,261 bytes | 220,800 bytes: each batch repeats the earlier hop |
| Repeated attempts | 0 | 74 |

It was undone, because it trades a burst for a wrong status. `FindArrival` locates a message by its sender's height. A right answer needs each hub to record the batch of every forwarded packet, and a
request that the clients of ea271bc do not send. The receiver cannot refuse the batch, which would block the link for good.

**Second failed attempt** (`experiments/link-limit-at-the-source/withhold.patch`). Under rules version 5 a source withheld the attempts above a link's limit and sent them like resends, also refused a single client
above 15/16 of it, and the receiver lost its allowance for small batches. That passes this test and `SmallBatchesPassALinkInDebt`. It was undone, because nothing measures a backlog at the source:

- Sends that no leader refuses, such as a handler's, no longer fill the outbox. `TestNewSendsLeaveAFullOutboxToResends` had an accepted message expire, and `TestFullOutboxDivertsNoSendToAnUntestedPath` got no `backlog_full`.
- The link is never reported as slow, so saved messages get no resend for that. Two tests of link state and a case of `TestRerouteAroundFaultyHub` failed.
- `SeveralSourcesExceedARateLimitedLink` still occurs, since each source uses the whole limit. A hub would also still join an outage's packets into one batch.

All three need a queue per client at the link's sender, which is the design of [sublinks](../../decisions/sublinks.md).

**Tests.** `TestKnownIssueOneBatchExceedsTheRateLimitOfItsLink`, which is expected to fail.
