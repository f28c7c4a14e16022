# Saturated machines

## Problem

On 16 two-core machines, 30,000 messages/s had a p99 of 5.4 s or more, with the tail in `submit`. Builds with fixed ticks of 200 ms and no limiter had 0.94 to 1.08 s.
The questions for real machines were which queue starts the limits, whether they stay below the capacity, and whether ticks lengthen early and far enough.

All runs used the same 16 virtual machines with user-space tunnels, a separate generator, a new network, a 15 s window and a build that traced hints, refusals and tick levels.
Each row is one run of 50 to 70 s, and the first 15 s do not count. Stolen time grows with a machine's own load there: 0% at 55% busy, and 10 to 15% at 100%.

## The limiter is not the first cause

| Build before these changes | Busy, % | Result |
|---|---|---|
| Default | 85 to 95 | Collapse: p50 40 s. Links into a hub were 50 s late, and the machines stayed 77% busy without any new message |
| No limits, no moves of leaders | 77 to 97 | Collapse. The hub's commits were late from 16 s on |
| No hints at all, with forwarded appends | 83 to 100 | Collapse around one machine, whose leaders stayed on it |
| Fixed ticks of 280 ms, no limits, no moves | 65 to 83 | p99 1,231 ms |
| Fixed ticks of 280 ms, with limits and moves | 70 to 87 | A hub's links were 8 s late, and producers 20 s |

A machine at 100% divides its CPU equally among about 24 processes and the tunnel. Only the largest consumers, which are leaders, get less than they need. Their inbound frames wait, so the first queues
are `relay` stages on both sides of one leader. Four mechanisms then turned a stall of 3 s into a tail of 20 s.

## Ticks came late

A message costs most of its CPU 2 to 30 s after its admission. The governor needed 10 s to reach 140 ms, and the bound by the run-queue ratio allowed 280 ms only from a ratio of 7, where 4 to 5 was typical.
A new leader started at 70 ms again.

| Rule | Interval after 20 s | p99 of calm seconds |
|---|---|---|
| Lower thresholds for every machine | Not built. One busy hub would lengthen its ticks on an idle network | |
| The median follower's utilization above 60% counts twice, within the existing bounds | 140 to 196 ms | 530 to 700 ms, with a hub 6 s late before that |
| The same above 55%, without limits | 140 to 196 ms | 756 ms for the whole run |
| Above 55%, whatever the bounds | 196 to 280 ms | 700 to 900 ms. Two whole runs had 764 and 2,044 ms |
| Three times above 60%, whatever the bounds (chosen) | 280 ms | 730 to 910 ms. It acts less below 65%, and more above |

One machine has no reports of followers, so nothing changes there. A run-queue ratio below 1 excludes programs of a low priority.

## A starved leader could not leave

One leader stayed on a full machine for 50 s. A handover commits the whole log first, and had 600 ms for that. `TestLeaderThatReadsItsFramesLateHandsOver` shows that a leader whose frames are 700 ms late never succeeded.
A decision was also dropped unless the successor seemed current at the very next tick, and each tick between two bursts of frames counted against the cause.
The handover now continues for up to 3 s while the successor answers, and the decision is kept as long.

## Limits compounded

One source fell from 3,500 to 300 messages/s, and was refused at a delay of 0. A limit started from the rate of the last 3 s, which another queue's limit had cut already, and a stall counted as a capacity of 40%.
Its producer's backlog was the `submit` tail of 20 to 30 s. The model hid that, because its clients dropped what was refused. With a producer that buffers and paces:

| Estimate of the capacity | Backlog under random stalls of up to 3 s, mean of 12 seeds, s | Throughput of one source at 1.5 times the capacity, with stalls | p99 wait at twice the capacity for 100 s, s |
|---|---|---|---|
| The slope of the last 3 s | 17 to 19 | 0.78 | 3.6 |
| Its decaying maximum | 14 to 17 | 0.96 | 3.6 |
| A maximum that starts from the source's peak, and decays with the excess delay (chosen) | 4 to 6 | 0.93 to 0.95 | 4.0 to 4.5 |
| The same with a target of 0.8 s | 3 to 4 | 0.95 | 4.5 |

Ending a limit as soon as its queue is empty gave 7 to 15 s in single seeds, and a p99 of 22 s under bursts. A higher target failed the test of a light client's wait.
With the final constants, `TestSuccessiveStallsDoNotCompoundTheirLimits` has backlogs of 3.1 to 4.4 s instead of 6.4 to 24 s, and five minutes of overload a p99 of 3.25 to 3.4 s instead of 3.1 to 3.25 s.

## Lateness made work

- **Hints.** With 250 ms between them and a threshold of 200 ms, the state of links took 6.7% of the processes' CPU, without the kernel's part. They now leave every 500 ms, and a link needs three ticks of delay.
  The same threshold for ledgers caused resends in `TestSlowMachineCausesNoResend`.
- **Heartbeats** of a submit stream waited behind its writes. A backlog of 1 s looked like silence, and the producer repeated up to 12 s of transactions. They now have their own queue.
- **Small transactions.** A starved leader admits about one per round of its event loop. A producer repeated refused ones one by one, and sent 10 to 20 per second under a pace. It now merges them, and paces by the tick.

These were not measured separately. The refusal at 1 s of lag was rare before a collapse, and `retry_after_ms` was mostly 130 to 250 ms, so neither explains the tails.

## CPU overload

At 70,000 messages/s the limits of single queues admitted too much. Sources that avoided the late links took the CPU that the others gave up, the machines stayed over 90% busy, and some links were 68 s late.
So the delay of an eighth of the ledgers now counts as one queue, `cpu`, of every send of a source whose machines are saturated. Either condition alone would be wrong: e47890b took a busy CPU for a queue, and one late hub makes all its neighbours' links late.

These are single runs at 70,000 messages/s with `--refuse-when-overloaded`. Other changes came between them, and the machines' speed varied.

| Limits | Load, s | Executed per second of load | Accepted p50; p99, s | Retries, % |
|---|---|---|---|---|
| Single queues only | 60 | 35,300, and 75,564 unfinished 30 s later | 11.6; over 60 | 5 |
| With `cpu` | 80; 90; 300 | 33,300; 32,700; 32,300 | 1.7; 22. 2.3; 29. 1.9; 21 | 0.7; 1.4; 0.7 |
| The utilization above 87% counts as a delay by itself (af64560f) | 90 | 35,700 | 1.0; 16 | 0.4 |
| `cpu` stays below 1.25 times its mean rate of 30 s (chosen) | 170 | 37,100 | 0.67; 12 | 0.4 |

With the ordinary probe, admissions oscillated between 12,000 and 56,000/s in about 35 s, because a probe's cost shows 10 s later. With the bound they stayed between 37,000 and 46,000/s from 80 s on, and the worst second of each 5 s had a p99 of 3.5 to 9.4 s.
The rest of the tail is the onset. The network admits twice its capacity for 10 to 15 s before a queue shows, since most of that work lies behind finality delays and windows. Only a slow start would avoid that, and it would throttle a legitimate step.

The utilization alone started limits 6 s sooner, but also refused sends of seven sources at 30,000/s, where the p99 became 1,282 ms. Other programs could trigger it too, so it was removed.

After the five minutes of the second row, 15,000/s still met refusals 30 s later, and had a p99 of 6.4 s from detours around links that stay reported as slow for a minute.
A step from 3,000 to 30,000/s had no refusal and no retry.

## A light client

A ledger that is 1 s late refused every client. One with under half of the mean recent bytes is now refused from 2.5 s on. On 8 ledgers and 4 cores, `neighbour-link` at 60,000/s refused no send of the light client,
but its p99 was 3.9 s on the shared flow and 1.3 s on the others: the link is FIFO. `neighbour-rate-limit` had 743 ms and `neighbour-bulk` 150 ms, in single runs with a peak of 3,000/s.

## Results

Commit e99decd0 without tracing, default settings and 30,000 messages/s for 120 s, each run on a new network. All audits were clean. The target is a p99 of 1 s, and the third run misses it.

| p50; p99, ms | Retries | Busy, %: least; median; most | Stolen, %: median; most | The generator's lag at p99, ms |
|---|---|---|---|---|
| 351; 749 | 0 | 65; 74; 86 | 3; 18 | 3 |
| 327; 676 | 0 | 64; 72; 82 | 3; 6 | 6 |
| 351; 1,007 | 76 | 66; 73; 82 | 3; 16 | 2 |

Those figures include the same day's fewer packets and forwarded appends, which were not separated from these changes.

The same code was offered 75,000/s for five minutes, once, with a median of 7% stolen time and a clean audit. It executed 38,000/s, which is 84% of its best 10 s. Accepted messages had a p50 of 0.87 s and a p99 of 8.4 s,
with 0.2% retries and no expiry. The targets of 85%, 3 s and a recovery in 15 s are all missed.

Of 15,000/s after that, 3 to 5% were still refused from 15 to 35 s. **The bound of 1.25 lets a limit double only in 45 s,** and refusals keep it from ending. That bound was chosen from one run without a recovery phase.
Since 53abedfc it lapses after 30 s without a delay. That build had one run of 170 s at 75,000/s, with up to 30% of stolen time and a clean audit: 32,200/s executed, an accepted p50 of 0.87 s and a p99 of 14.5 s.
Of 15,000/s after it, 18% were refused for 30 s, and 0.3% in the next 5 s. One run cannot separate the change from the slower machines.

## Tried and dropped

Six nice levels for the sessions of all replicas but the hubs', or of all processes, moved the collapse to other ledgers.
