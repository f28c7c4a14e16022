# Withheld bursts expired at an idle source, and their debt and pace held back other messages

The withholding and these fixes were [undone](../../decisions/link-rate-limits.md) after two more regressions.

**Found by** a model tester (the fixes of congestion), on 6bfbaf52. All four are regressions of [the withholding of bursts](../../decisions/link-rate-limits.md), which no release has.
Each number is one run of the tester's case on real processes, on four shared cores.

| Case | 4201d2d8 | 6bfbaf52 | Now |
|---|---|---|---|
| 1. Two clients send 45 messages each; limit 100/s, finality 8 s, timeout 12 s | 8.1 s | 13 expire | 8.6 s |
| 1. A vote passes a proposal of 32 actions; limit 32/s | 32 execute | 19 execute | 32 execute |
| 2. The longest save of a client at 30% of a limit, after an outage of 30 s | 2.1 s | 14 to 17 s | 0.2 s |
| 3. A message over a link of 60/s, while the next link drains a backlog at 10/s | 0.4 s | 25 s | 0.1 s |
| 4. A burst of 300 beside ten clients of 10/s; limit 200/s, finality 2 s | 5.0 s | 24.7 s | 5.4 s |

**Causes and fixes.**

1. A leader learns of withheld messages only when it applies their block, so it predicted them from the size of one transaction. That missed sums of transactions, calls, handlers, timers and a change of leader.
   The prediction is removed. If any link has a limit, the leader makes a block every 250 ms, which is the burst of a pace, until it has applied its last transaction or due timer.
2. Every message that needed a resend was debt, although admission had charged it once. The debt is now `excess.Count`: the messages that were withheld without a burst token, less the paced resends since.
3. That count was kept at every limited link of the path. It is now kept at the one with the lowest limit, which bounds the backlog whichever link holds it.
4. New messages were charged to the pace, which starts at a quarter of the limit. Only resends and the new messages of an owner with an excess use it now. A second bucket of 15/16 of the limit divides the link among both, and new messages above it add no debt.

The light source's overhead in seconds, beside three sources of batches (`experiments/link-rate-limits/run.sh`), with four runs each and six networks at a time:

| New messages in the pace | Median | p99 |
|---|---|---|
| All, as before | 0.16 to 0.68 | 2.0 to 5.2 |
| None | 0.58 to 1.42 | 2.9 to 5.8 |
| **Those behind an excess** | 0.27 to 0.76 | 2.2 to 4.9 |

**Also fixed.** A client's debt survived the removal and restoration of a limit. A pace kept a rate above a lowered limit while the link had a queue.
The expiry or cancellation of a backlog still leaves the debt of its admission: that debt bounds the rate of admission, and a client could otherwise exceed it by cancelling.

**Tests.** `TestExcessOfAnIdleSourceDoesNotWaitForItsFinalityAgain`, `TestNewLeaderOfAnIdleSourceContinuesWithItsExcess`, `TestBacklogOfAnOutageIsNoDebtAtARateLimit`,
`TestExcessIsDebtOnlyAtTheLowestRateLimitOfItsPath`, `TestExcessUsesTheCapacityThatLightClientsLeave`, `TestRemovalOfARateLimitEndsTheDebtsAtIt`, `TestLowerRateLimitLowersARunningPace`.

**Cost.** In a network with any rate limit, each ledger with a finality delay above 250 ms writes at least four blocks per second for that delay after a transaction. Other networks write none.

**Remaining.** The leader knows of the first limit of a network only once it has applied its revision. The rest of a burst that it admits before then can be late by up to one finality delay (by reading).
