# A hub's links are divided among relayers

## Problem

On 996 one-core machines, hubs had 59 to 71 links and one relayer each, and p99 was 13 to 17 s. On one machine, a delay per socket write that made a hub's relayer need 120% of a thread
gave 19.6 s instead of 92 ms. A relayer is one event loop, so more cores do not help.

## Options

| Option | Result |
|---|---|
| A list of relayers in each link's record | Rejected by reading. The last release refuses a manifest or revision with an unknown field, in its verifier too |
| A link's index modulo the number of primaries | Even, but one more primary moves most links while their new relayer does not run yet |
| Shards of 24 links in the order of their addition (chosen) | No record changes: `relayers` has the primaries and then the standby, and a list of two means what it meant. A new link moves no other |
| The primaries as each other's standbys | Rejected by reading. A failure would double a relayer that is half busy. A shared relayer stays the one standby, as before |

With 24, the reference network's hubs (19 and 23 links) keep one relayer. At 40 ms ticks a shard makes 600 deliveries/s, against the 1,460 that needed 120%.

Each shard has its own topic. With one topic, a hub's leader would encrypt every body once per relayer, on the event loop that is the next limit.
Each primary also feeds only its own receivers with checkpoints for their rollback detection.

## Measurements

`TestShardsKeepAHubsRelayersBelowSaturation` is the regression test, in virtual time: 48 links whose deliveries would need 150% of one relayer. Two shards keep up, and one primary does not.
It does not model socket writes, so it does not cover their coalescing. The 163-ledger network was not run again.

## The other agents

The generated network of 163 ledgers (seed 1, hubs of 56 to 68 links) has 11 committees with 44 to 66 link directions, and 4 groups of proposers and watchers with 56 to 65, at most 20 of them out of a hub.
The reference network's groups have about as many, and use 0.03 to 0.08 cores per process. An attestor signs once per checkpoint and shard, not per link. So the signers are not divided further.
