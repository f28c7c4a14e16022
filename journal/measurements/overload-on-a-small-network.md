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

## After the bound on a producer's backlog

These runs have 6 generated ledgers and seed 1, on a shared machine, with their data on tmpfs. "Before" is 4201d2d8 with its SDK. "Now" has [that bound](../bugs/limits/refusing-producer-accepts-seconds-of-backlog.md),
[no floor](../bugs/limits/limit-jumps-to-its-floor.md), [inherited limits](../bugs/limits/new-leader-fills-the-queue-again.md) and [the standby's rule](../bugs/limits/both-relayers-deliver-for-a-saturated-ledger.md).
Each figure is one run of 30 s of overload. No message failed or expired. The generator has its own cores: among the network's it was up to 4.5 s late, which counts as `submit`, and probably did in the table above.

| Scenario and flags | p99 of accepted messages before, s | Now | Executed per second before | Now |
|---|---|---|---|---|
| `overload-cpu -capacity 28000 -cores 3` | 9.2; 11.3; 11.1 | **4.7; 5.4; 5.1** | 25,700; 24,900; 27,500 | 26,500; 27,600; 27,900 |
| `overload-hub -capacity 21000 -cores 1` | 10.4 | **4.9** | 19,000 | 21,000 |
| `overload-cpu -capacity 19000 -cores 2` | 9.7 | **12.7**; 6.5 | 20,000 | **14,500; 16,300** |

**The target of 3 s is still missed.** On saturated cores every stage takes about a second, and each queue stays just below the delay that starts its limit.
On two cores the network used 1.9 of them at half the throughput too. In the worst run links were reported as slow, and 10,938 resends and the detours took the capacity that the limits had freed.

| Variant, in `experiments/overload-variants` | Scenario | p99 of accepted messages, s | Executed per second |
|---|---|---|---|
| A link is slow only at 2 s plus twice the common delay of saturated machines | `overload-cpu`, 3 cores | 5.0 | 28,300 |
| That, and the limit `cpu` on one machine too | The same | 5.4 | 26,100 |
| None, 4201d2d8 | `overload-disk -peak 1000 -capacity 3000`, seeds 1, 2 and 4 side by side | 20.3; 15.6; 10.9 | 2,630; 2,440; 2,410 |
| The floor follows the recent peak of the delay, and only the mean rate of 10 s raises the capacity | The same | 14.1; 13.8; 9.8 | 2,420; 2,150; 2,420 |
| That, a capacity of at most 1.1 times that mean, and 40% of the probe | The same | 9.0; 6.5; 18.5 | 2,340; 2,050; 2,410 |

None was kept: the gains are within the noise, or cost a tenth of the throughput. At that size a disk writes 0.7 MB/s, and one commit took up to 9 s while its ledger admitted no send, so no limit could reach 3 s.

Below the capacity, `a->hub->b` at 12,000 messages/s had pauses of 2 s of the hub, the source, its leader and all processes. The refusals of `--refuse-when-overloaded` ended within 3 s of each pause's end.
