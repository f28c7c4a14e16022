# `health` did not name the slow disk that delayed a ledger

**Found by** a model tester (elections). It is a regression of [5d2e9d0](barrier-reported-as-leader-lag.md).

**Symptom.** With two of five replicas down and 1.5 s per fsync on a third, a link was stuck, and `health` called it "catching up or overloaded".
When a required follower's disk stalled, it advised a faster disk for the leader.

**Cause.** Below 10 s per disk job, the only sign of a slow disk was a lag over 3 s. The leader's lag counts one replication round, whichever disk is slow, and a block waits for up to three.

**Fix.** If a link is stalled or the leader lags, and every majority includes a replica with a disk job older than 400 ms, `health` reports those replicas as `apply_lag`.
The leader then has no finding unless it is one of them. A report may be from the start of a write, so the replicas of a link that is still unexplained are probed again after 400 ms.
Replicas are unchanged: they already report that age.

**Measured** with the tester's script. Reports with a stuck link and no finding for the slow replica:

| Before (the tester's 3 runs) | One probe (2 runs) | With the second probe (4 runs) |
|---|---|---|
| 14 of 18 | 3 of 12 | 0 of 23 |

**Limits.** Both probes can miss the writes, mainly if each takes under 800 ms. A disk job can also be old for lack of CPU, which the remedy names too.

**Tests.** `TestSlowDiskOfARequiredReplicaExplainsAStalledLink` and `TestLeaderIsNotBlamedForTheDiskOfARequiredFollower` failed before the fix.
`TestDisksAreResampledOnlyForAnUnexplainedLink` covers the second probe.

**Cost.** With a `relay_late` link, `health` takes 0.4 s longer, or 2.4 s if one of those replicas has a silent peer.
