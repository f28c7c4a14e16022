# A slow follower made a healthy leader hand over

**Found by** a model tester (consensus). It is a regression of b5ab17f.

**Symptom.** With two of five members down and 1.3 s per fsync on one follower, the leader logged that applying is stalled, and 0 of 700 sends were saved.

**Cause.** Only the leader waits for [a block's barrier](../restore/restore-drops-block-of-brief-service.md), so its followers apply first. `checkApplyProgress` took
2 s of that for the leader's own stall. Admission took the wait for overload, and the block interval took it for a lack of CPU.

**Fix.** None of the three counts that wait. A leader whose own write of the barrier stalls still hands over, as for any log write. Late uncommitted blocks
still cause `overloaded`. [Reads](barrier-fails-leader-reads.md) and [the reported lag](../health/barrier-reported-as-leader-lag.md) were fixed later.

**Tests.** `TestLeaderThatWaitsForABarrierDoesNotHandOver` and `TestWaitForABarrierIsNoOverload` failed in all 4 seeds before the fix.

**Cost.** None. The barrier's own latency remains.
