# A hung leader was replaced late in the first 10 s of a load

**Found by** the `leader-pause` and `leader-partition` scenarios, whose third seed [missed its target](../../decisions/busy-leader-failover.md#any-finality-delay).

**Symptom.** A busy ledger's hung leader was replaced after 0.7 to 1.2 s instead of 0.5 s.

**Cause.** The short timeout needed 10 s without a gap between appends, because one stall announces more. The idle time before a load counted as such a gap.

**Fix.** Two windows of 2 s at the busy rate suffice. Only a gap under load, or a late timer, restores the long timeout for 10 s. One window is not enough, because a single burst can fill it.
The long timeout therefore still applies for the first 4 s, and for 2 s more with a finality delay above 480 ms, whose entries first have to become short.

**Test.** `TestHungLeaderIsReplacedInHalfASecondEarlyInALoad`.

**Cost.** The first stall of over 300 ms in seconds 4 to 10 of a load can now cause an election, as it could later.
