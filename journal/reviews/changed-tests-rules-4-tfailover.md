# Tests that changed with routing by the state of links

A model's review of the diff of 60dc605d. The reviewer wrote none of those changes.

| Test | Change | Verdict |
|---|---|---|
| The 10 `TestKnownIssue...` of paths and resends | Regular tests with the same set-up and the opposite assertion | As strict. The latency with a small early quota now has a limit of 15 s, where the issue was 45 s |
| `TestExpiryDoesNotMoveAGroupToADeadPath`, `TestIdleChannelGroupCopiesNoRouteWithoutARecentOutcome`, `TestSlowPredecessorDelaysNoChannelOfTheOverflowGroup`, `TestFullOutboxDivertsNoSendToAnUntestedPath` | Unchanged under rules version 3, and with link reports under version 4 | Accepted. Their fault is a ledger that is down, which a real network reports. No test covers an alternate path that drops silently in these cases, and version 4 loses one timeout there |
| `TestStuckMessageDoesNotFillTheResultQuotaOfAnotherClient` | With link reports | As strict. Its assertions concern the result quota, and are unchanged |
| `TestDroppedDeferredMessageIsResentWithTheProbes` | 3,003 retries instead of 1,539 | Looser, by design: a settled message queues all dropped ones. The time limit is unchanged, and the bound is still three rounds |
| `TestLossesOnASlowPathCostOneRoundTripEach` | The last message executes with attempt 4 instead of 3 | Looser. If the only path loses the first attempts and the first probe silently, version 4 needs one more round trip, which is two challenge windows. Version 3 keeps its assertion |

The package `retry` had no tests of its own. It now has tables of the states of a message and of the conditions of a path, and random events with a restart between blocks.
