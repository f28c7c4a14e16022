# `health` said that a ledger with a slow barrier saves nothing

**Found by** a model tester (elections).

**Symptom.** With two of five replicas down and a slow follower, every send was saved. `health` said that the ledger saves nothing, and blamed the leader's host.

**Cause.** The leader's reported lag included the whole wait for [barriers](../restore/restore-drops-block-of-brief-service.md). And `diagnoseWrites` took any lag over 3 s for a stop.

**Fix.** Only the age of the uncommitted barrier counts, like that of an uncommitted block, so a stalled majority still shows. `health` says "saves nothing" only
if a stalled disk leaves no majority. For a leader's lag it says "delays or refuses writes".

**Not changed.** If a single replication round exceeds the finality delay by 3 s, that still counts as the leader's lag, whichever disk is slow. `health` [names that disk](health-omits-slow-barriers.md).

**Tests.** `TestWaitForABarrierIsNotTheLeadersLag` and `TestOnlyALedgerWithoutAWritingMajoritySavesNothing` failed before the fix.

**Cost.** None.
