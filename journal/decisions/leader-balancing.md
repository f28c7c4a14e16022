# Roles leave busy and slow machines

## Problem

On two-core machines the busiest one sets the tail, and stolen time differed by machine from 0 to 56%. Nothing moved a leader, a signer or a relayer off a machine that was slow and not dead.
[An earlier design](load-balancing.md) was not merged, because it changed the header of every frame.

## Leaders

The leader asks its followers for a report once a second, in frames of their own, and `internal/balance` decides. The run-queue ratio and the event loop say whether the leader suffers. They depend on
the role, so the machine's utilization says where it would be better.

The model has 60 roles, two of them five times as large, noisy reports that are a second old, and 10 seeds. These rows are for 16 × 2 cores at a mean of 0.75, where the busiest machine starts at 1.35.
Each removes one part from the first version.

| Rule | Busiest after 60 s | Moves in 60 s | In the next 300 s | Peak of a machine that becomes idle and that all roles can use |
|---|---|---|---|---|
| First version | 0.82 | 44 | 0.9 | 0.82 |
| No random wait | 0.81 | 95 | 2.5 | 1.91 |
| No margin | 0.78 | 75 | 31 | 0.92 |
| The role's own CPU not counted | 0.82 | 54 | 9.7 | 0.91 |
| No moving average | 0.80 | 48 | 4.0 | 0.87 |

On 32 × 2 the busiest went from 0.82 to 0.60 (mean 0.5), and on 64 × 1 from 0.96 to 0.74, which is one hub's leader.

### What was wrong, or gained nothing

- **One wait for a busy and for a saturated machine.** On 16 real machines, six leaders left one machine within a second: all had waited long enough for the shorter threshold when it saturated.
  With a wait for each cause, at most 25 instead of 69 of 100 modelled roles move in one second, and fluctuating load causes 32 moves in two minutes instead of 53.
- **A leader alone on one core.** A tunnel's and the kernel's work for it look like another process's, so every follower's machine would seem better. A holder with over 60% of its machine's use now needs a larger machine. This was found by reading.
- **A margin that shrinks with the idle CPU** was meant for a hub's leader that stayed at 0.88 beside machines at 0.62. It left that leader's modelled machine at 0.80, with 52 moves instead of 32. The role costs 0.2 of such a machine.
- **Reserving 0.15 of the hub leader's machine** in the other roles' reports gave 0.794 instead of 0.801. The rest of that machine is followers, which only [placement](placement-by-cost.md) can move.
- **One host.** A leader can be the only saturated process there, but its load would follow it. Such a ledger sends no query, so a test on a loaded machine keeps its leader.

## The handover

The successor first connects to the other members and to the agents. At the next tick the leader flushes its blocks, holds new transactions, waits for the commit, and asks the successor to campaign.
Asking at once, as a stalled leader does, leaves the flushed transactions with an unknown result. Without the hold, one more entry makes the voters refuse the successor. Refusing instead of holding makes relayers back off.
The same queue holds writes while a new leader reads its pending blocks. In virtual time, an agent knows the successor within 15 ms of the flush.

## Signers and agents

Timeouts of 20 and 50 ms already replaced a signer or an attestor behind a slow link or disk. One on a busy machine is often last, but seldom that late. A leader therefore replaces signers by their reports,
and a relayer replaces the attestor with the highest mean lag behind the middle reply. Both have only tests in virtual time.

A primary relayer or proposer with 100 ms of delay never stalls a link, so its standby never took over. The two now exchange their ranks while the primary asks for it. A long round trip to the ledger counts only with a long one
between the two, because the leader's own queue would otherwise move relayers during an overload.

A collapse on 16 machines had 2,043 takeovers of claims and 630 of links. A standby that is starved itself now waits up to four times as long. A later run on those machines had 39 and none, but it had other changes too and did not collapse.

## Measurements

Ten ledgers on eight hosts of two cores under `taskset`, 3,000 messages/s, on one machine that other work loaded. Single runs with clean audits. The p99 is of the sends from 15 s after the fault; before it, seconds had 158 to 230 ms.
A later run of the relayer fault, while the machine was saturated, had 390 ms against 317 without a fault.
Delays were injected into received frames, without loss.

| Fault on one host | Roles left after | p99, ms |
|---|---|---|
| 100 ms of delay, the hub's leader | 5 to 6 s | 158 |
| Six busy loops, the hub's leader | 9 s | 157. No second around the handover exceeded 160 |
| Disks at 100 KB/s per replica, the hub's leader | 3 s (by the older rule for a stalled write), and 7 s for another leader | 220, after seconds of up to 3,260 |
| 100 ms of delay, the hub's relayer | 5 to 7 s | 210; 411 without the delegation |
| 100 ms of delay, a primary proposer | 6 to 7 s | 195 with a window and 187 without; 244 and 151 without the delegation |

On 16 × 2 real cores with 200 ms ticks, p99 went from 1,083 to 938 ms with the leaders' balancing and faster signature checks together.

## Late leaders

Hosts of small machines slow down for 5 to 15 s at a time, and 1% of a run of 90 s is 0.9 s. A leader needed 2 to 9 s to leave, while most of its moves were from busy machines, where they gained nothing.
Utilization does not tell the two apart, so the leader now measures the harm itself: the time from a block's finality to its certificate, and the growth of its round trip. From 60 ms on it is *late*.
A late leader asks for reports at every tick, ten times at most, and leaves after 0.8 to 1.1 s. A busy one that is on time stays.

In virtual time, the successor of a leader with 100 ms of delay, slow log writes or starved threads leads within 2 s of the fault (`TestLateLeaderLeavesWithinTwoSeconds`).
With the delay that took 5.2 to 6.5 s by the block delay alone: followers sign unasked, so a leader whose outbound frames are late still certifies on time. With the filtered round trip it took 2.0 to 2.3 s, so lateness uses the latest sample.

The model, with a fluctuating load on 16 × 2 cores at a mean of 0.75, shows why a quick move needs a clear gain. These are the moves in two minutes, over 10 seeds:

| A late leader moves quickly | Late from a utilization of | Moves |
|---|---|---|
| Never | 0.5 | 23 to 52 |
| For any cause | 0.8 | 117 to 179 |
| Not from a machine that is only busy | 0.8 | 132 to 206 |
| From a saturated one only to one below 0.65 | 0.5 | 38 to 78 |
| Below 0.6, or below 0.8 if it is 250 ms late (chosen; the model has no such delay) | 0.5 | 22 to 50 |

## A hub's leader on a host that slows down

In two runs on 64 × 1 cores, the leader of `hub-a` stayed for 25 s at 90 to 100% beside five followers at 24 to 45%, and was the whole tail. Its machine was 65% busy while calm.
A slow host inflates the leader's own CPU time, and the cost of a move is calculated from that. So the load seemed to be its own, and no target seemed to have room.

| Option | Result |
|---|---|
| The leader's cost as a multiple of a follower's | Rejected by the earlier measurements: that ratio is 2.0 to 3.2, more than the slowdown to detect |
| A benchmark, or the CPU time of `Apply`, in each report | Not built. It needs a new field, and a spare follower's caches and priority differ from a leader's |
| A late leader always tries another host | Rejected by reading. Under its own overload it would end on a shared machine |
| The lower quartile of the last minute's seconds with at least 80% of the present work (chosen) | With the measured loads it leaves in about a second, and stays if its work has grown by 40% (`TestLateHubLeavesAHostThatSlowsDownAndNotItsOwnLoad`) |

A new leader has that history after about 4 s. The cost of a move is calculated from the median follower, because a follower on a slow host made the leadership seem cheap there.
Hosts slowed down about every 25 s, so a ledger regains a move in 20 s instead of a minute. Placement now keeps two followers of such a hub alone: the shared machines had a tenth of a core less room.

## Sooner, and to a better target

In one run on 64 × 1 cores with the quick moves, p99 was 235 ms with 4 handovers, against 355 to 812 ms with 12 to 19 in three runs before. Two leaders were nearly the whole tail. Both had 24 to 42% of stolen time for 5 s, and were late in only some ticks.
So lateness now starts at 40 ms, a tick that is on time counts half, and a late leader leaves for 15 points of stolen time. Followers measure their load from the first query on: their first reports were up to 5 s old, and showed the idle time before the load.

In an earlier run two leaders chose the machine of a relayer, at 54%, within one second, and saturated it. The weight of a target is now the cube of its room. The model's moves and its peak on an idle machine still pass their limits.

The handover itself is cheap. With one forced every 3 s on a network of three ledgers, batches around it were 4 to 28 ms later than usual, at finality delays of 450 ms and 3 s. So the successor does not inherit the subscriptions.

## Second moves, and a stalled disk

In a run with faults, a hub's new leader twice moved again within 2 s, because the takeover itself filled its core. Each move cost that hub about 1.2 s of p99. CPU causes now start 2.5 s after a takeover.
Both successors were on shared machines, while a follower with its own machine was idler. That was my mistake: I had counted a follower's extra CPU time as a slow host, but the idlest followers forward the appends. That factor is gone, and a role as large as a hub's takes the best target instead of a random one.

A hub's leader whose disk stalled decided after 1.5 s, when its blocks were 1.2 s late. From 250 ms of lateness on, two ticks with a slow disk or link now suffice, and the handover starts in the same tick.

On 16 × 2 cores a hub moved four times in 7 s, each time for a "slow disk, network or process", and never caught up. Its delays of 40 to 345 ms were waits for a core, at run-queue ratios of 5.5 to 8.5.
That cause does not ask whether the target has room, so the part that the run queue explains no longer counts (`TestWaitsForTheCPUAreNoSlowDiskOrNetwork`).
A margin of 15 points for a busy machine, instead of 10, lowers the model's moves under a fluctuating load from 37 to 28, as the mean of 40 seeds, at the same load of the hub's machine.

On 64 × 1 the history found no excess for two hubs at 85 and 94%, and they stayed for about 5 s. The probable cause is that their work was still growing, so that only the slow seconds had 80% of it. Seconds with at least half of the work now count, scaled in proportion.

## Overload

At 70,000 messages/s on 16 × 2 cores, leaders moved 218 times in 150 s: 145 times for a saturated CPU and 64 as slow, with delays of up to 1 s and more. The successors were mostly 60 to 100% busy at that moment, and every machine averaged 80 to 91%.
The discount by the run queue was far too small there, because a starved leader's queue grows without bound. Such a leader is now slow only beside a follower under 60%. If half of its followers are at 85% or more, only such a follower is a target at all,
and frames that it reads late are no stalled link. The cost is that a slow link is not left during an overload. A stalled disk still is, after 2 s.

Replayed over that run's machines, the rule holds in 79% of the seconds in which a ledger's first replica was saturated, and in 2 to 19% of those of three runs at 30,000/s. From 80% on it would be 95% and 9 to 35%, and the model's roles no longer left one impaired machine in time.

One later run, which also had changes of the limits, had 61 handovers instead of 218, 2 of them as slow and 9 of hubs. Its accepted messages still had a p99 of 22.7 s, against 33.8 s.
The same commit had a p99 of 231 ms on 64 × 1 and 237 ms on 32 × 2 at 30,000/s, in one run each, with 12 and 18 handovers, all for stolen time.

## What a takeover costs, and what is left

A hub of 12 links on one machine was made to hand over every 6 s at 7,000 messages/s. Its successor used about 24 ms of CPU per 200 ms, and 35 to 58 ms in the 200 ms around its election, most of the excess for TLS handshakes.
So the ledger has no large fixed cost to remove. On one core, the rest of a takeover is the backlog of the former leader, which only an earlier move shortens.

With 2 Mbit/s out of a leader, in virtual time, the successor leads after 1.6 to 1.9 s if the log needs up to 1.2 times that rate and the finality delay is 400 ms. At 1.5 to 3 times it mostly takes 2.6 to 7 s, because a handover first commits the queued log. `TestKnownIssueLeaderWithAFullUplinkHandsOverLate` has one such case; 16 variants of it took 2.0 to 11.1 s.
At more, the followers mostly elect another leader within a second; one case of eight took 8.5 s. With a finality delay of 2 s, a log that just fits took 4.7 to 6.1 s, and one at 60% stayed. A leader could step down and discard its queue instead. That was not built: it looks the same as [a large block on links that are all slow](../bugs/consensus/large-blocks-cause-elections.md), where the block would be lost again and again.
