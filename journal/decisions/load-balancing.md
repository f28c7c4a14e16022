Commit e47890b has the code that this file describes. That code is not in the product.

# Roles leave busy and slow machines

## Problem

On 32 two-core machines, the hub leaders' machines were 6 and 18% idle while the median one was 40% idle, and one machine led six ledgers. Nothing moved a role away from a machine that was
slow and not dead.

## Signals

- **Idle CPU** of the cores in the affinity mask, limited by each cgroup's quota. A process's own scheduling delay was the other candidate. It was not built, because it depends on the role: a leader
  waits longer than a follower on the same machine, so every holder would look worse than its candidates.
- **The round trip to the nearest majority**, from the clock readings that every frame has already. A long round trip does not say which end is slow, so followers then ping each other every 2 s.
- **The duration of the last log write.**

A report is one byte of the frame header on a network with one host, which measures only its own CPU.

## Rule

Each holder decides alone. The table is from the model in `internal/ledger/balance`: 16 machines with a mean load of 1,425 of 2,000 millicores and noise of 100, 60 roles and 20 seeds. Each row removes one part.

| Rule | Highest load after 60 s (2,500 before) | Mean moves in 60 s | In the next 300 s | Peak of a machine that becomes idle |
|---|---|---|---|---|
| As built | 1,600 | 13 | 0.8 | 1,700 |
| No random wait | 1,600 | 65 | 13 | 2,100 |
| No margin | 1,600 | 45 | 54 | 1,900 |
| The role's own CPU not counted | 2,000 | 30 | 17 | 2,000 |
| A target's current idle CPU, without its mean | 1,600 | 16 | 1.5 | 2,400 |

The first rule (066fe8a) added disk and network delay, with a tolerance of 25 ms. On 15 overloaded hosts with one disk it made 80 and 126 handovers in two runs of 40 s, because write times of 30 to 400 ms
were noise there. The disk now has its own, larger tolerance. A fixed margin left two large roles on one saturated machine, so the margin shrinks with the mean idle CPU.

A handover is an election that the leader requests after its log is committed. In virtual time no leader serves for at most 15 ms. 700 seeds of the simulator passed with 4,424 attempted handovers among all other faults.

## One slow machine

Eight ledgers on eight hosts emulated on one machine, 4,000 messages/s, one run each. The normal p99 is 139 ms. Audits were clean.

| Fault | The host had | Worst second's p99 | Afterwards |
|---|---|---|---|
| 100 ms delay, 2% loss | Three leaders, the hub's among them | 799 ms | 140 ms for sends from 6 s after the fault |
| The same | A primary relayer and a leader | 885 ms | 146 ms from 5 s |
| File system frozen for 300 of every 320 ms | The hub's leader | 248 ms | At most 171 ms. The handover came only after 22 s |

The freeze is a weak fault: most writes ended within the finality delay. A disk capped at 5 MiB/s was tested only as slow writes in virtual time.

## 16 × 2 cores

Four 8-core machines ran four hosts each under `taskset`, and a fifth generated 30,000 messages/s on the reference network. Their tunnels took about a fifth of the used CPU. The window was 5 s.
The first rows are single runs of 45 or 50 s whose drain was shorter than the longest floor, so their audits list the messages that were still in flight.

| Build | p99, ms | Idle by host | Note |
|---|---|---|---|
| 2c549c8 | 944 | 8 to 48% | |
| 8ffce8f | 389 | 16 to 29% | |
| c4f2531 | 3,162 | 12 to 29% | Both hub leaders were on one physical machine. Hubs lagged, and flow control then held single sources for seconds |
| The same, with `nice` for all but the hubs | Over 30,000 | 5 to 18% | Not kept |
| The same, with a busy process on one host | 26,345 | 13 to 33% | |
| 02132dc | 3,412 | 11 to 21% | |
| With a doubled interval above 70% utilization | 449 | 19 to 35% | Kept |
| And all followers of a busy ledger signing | 459 | 20 to 30% | Not kept |

Balanced machines were not enough: at 80% utilization the tail starts flow control before most blocks are late, which was the only cause for a longer interval. The median
utilization of a ledger's machines is now a second one.

These runs had a full drain and clean audits:

| Build | Load | p50, ms | p99, ms | Idle by host | Stolen |
|---|---|---|---|---|---|
| f63a2a3 | 120 s after the warm-up, three runs | 218, 194, 181 | 453, 370, 349 | 25 to 35%, 26 to 43%, 25 to 40% | Up to 5% |
| 2c549c8 | 30 s after the warm-up | 297 | 1,029 | 9 to 27% | Up to 2% |
| f63a2a3, two busy processes on the host of `hub-a`'s leader | 20 s, from 15 s after their start | 219 | 511 | 20 to 40%, and 0 | Up to 7% |

In the last run, three leaders and a relayer left the host within 6 s. The worst second before that had a p99 of 4.9 s.

Pausing both hub leaders' hosts, 2 of 16, gave new leaders within 0.95 s in one run. The seconds whose messages met the fault had a p99 of 0.8 to 2.9 s, above the target of 1.5 s for 32 hosts. Two
relayers were lost too. The median then returned to about 250 ms, but flow control held one source for 6 to 8 s until the load ended. A second run is void, because its script also paused the two new leaders' hosts.
32 × 2, 64 × 1 and 1,000 × 1 cores were not run for this entry.

## Threads

On 15 overloaded two-core hosts, `GOMAXPROCS=1` used 25.5 cores against 26.9, with the same p99. A fixed 1 would cap a busy replica on a large machine, so a process starts with one thread, or two
for a hub, and adds one per 0.35 cores that it uses.
