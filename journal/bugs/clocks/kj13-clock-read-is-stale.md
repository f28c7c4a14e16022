# A read with `ClockReads` was stale after a suspension

**Found by** a model review of the journal. The manual admitted it, and no test stopped a clock.

**Symptom.** In a simulated group, a follower's monotonic clock stopped for 1 s. For a client whose clock was 1 s behind, `ReadByClock` then confirmed height 71 after height 91 had been applied.

**Cause.** The [read by the clock](../../decisions/reads.md) trusts two clocks, and one suspended machine can stop both.

**Fix.** Every answer that a later block can change takes the Raft round, whatever the client's time. The option and its header are still accepted.

**Rejected by reading.** The replica's wall clock can stop too, and a peer's frame may have been queued before the suspension. Only a round trip proves that no time has passed.

**Test.** `TestClientTimeDoesNotOmitTheBarrier`.

**Cost.** The option's gain, which was about half the p99 of a pending status. It was off by default.
