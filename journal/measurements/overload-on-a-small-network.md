# Overload and neighbours on a small network

These are the scenarios after [the limiter's one rule](../decisions/one-limit-rule.md), on 6 generated ledgers and four cores of a shared machine with a load average of 20 to 55. The last runs also shared those cores with test suites,
so the times are upper bounds at best. The overload lasts 30 or 40 s instead of five minutes, so its first seconds weigh ten times as much. Every run had no violation, and no message failed or stayed unfinished.

| Scenario and flags | Commit | p99 of accepted messages, s | Throughput, % of the best | First refusal, s | Refusals from 15 s afterwards |
|---|---|---|---|---|---|
| `overload-disk -peak 1000 -capacity 2500`, seeds 1 to 3 | dc4318d3 | 8.7; 10.6; 23.4 | 84; 73; 47 | 2.9; 3.0; 9.7 | 0; 627; 5,841 |
| `overload-hub -peak 8000 -capacity 20900 -cores 1`, seed 1 | 03946103 | 27.6; 11.4; 8.0 | 79; 86; 91 | 3.0; 3.5; 3.2 | 39,518; 0; 0 |
| `overload-cpu -peak 6000 -capacity 14900 -cores 2`, seed 1 | 03946103 | 15.6; 25.6; 11.7 | 94; 84; 76 | 2.8; 3.8; 2.4 | 0; 0; 0 |

**The target of 3 s is missed in all nine runs, also after the first limits.** From 10 s after the step, the median second had a p99 of 18.6, 8.3 and 4.8 s with the hub, and 7.1, 4.6 and 4.4 s with the CPU.
There the tail is in `submit`: what a producer has accepted waits for its source. With the disk it is in `commit`, `apply` and detours.
The first run of the hub still refused when its load ended, 22 s after the overload. Each capacity was measured once, with seed 1, so the loads were not exactly twice that.
ae6fc3b1 had 19.5 s in one run of the disk with seed 1, and 32.5 s in one of the CPU at half the size.

| Scenario, worst of three runs, `-peak 2000` unless stated | Commit | p99 of the light client, ms | Its refusals |
|---|---|---|---|
| `overload-step` (all messages) | 322ddced | 271 | 0 |
| `neighbour-bulk -rate 30` | 9d75b467 | 313 | 0 |
| `neighbour-dead-destination`, seed 1, two runs | 03946103 | 521 | 0 |
| `neighbour-stalled-channels` | 322ddced | 721 | 0 |
| `neighbour-rate-limit` | 322ddced | **1,096** | 0 |
| `neighbour-hub -peak 8000 -cores 1` | 9d75b467 | **9,597** | **80** |
| `neighbour-link -peak 6000` | 9d75b467 | **14,277** | **2,032** |

ae6fc3b1 had 9,421 ms and no refusal in one run of `neighbour-link` with the worst seed. A trace of that seed showed a limit that fell to 4 messages/s: the queue served admissions of which the limiter had no record,
and its capacity decayed to 0. A sample in which the queue served nothing of the source now lowers the capacity no more than an idle one does (`TestNewLeaderBehindABacklogKeepsItsCapacity`).
One run of that seed then had 5,510 ms and no refusal. The other figures are from before that change.
