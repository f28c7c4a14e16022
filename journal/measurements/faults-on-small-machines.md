# Faults on small machines

## Question

On one machine all replicas share a disk, which limits every run with a fault. With a disk and a kernel per machine, at 30,000 messages/s: does a power loss of all machines lose anything,
what do a lost machine, a slow machine and a hub's outage cost, and does a wiped replica far from its peers catch up at the speed of its link?

## Conditions

32 virtual machines of two cores with user-space tunnels, and a generator on four more cores. The processes run as an ordinary user, with default settings but for a 15 s window, a 16 MB history and a 48 MB event log.
**Every row is one run.** 1304a9f7 is 3ab3c9a7 with the first form of change 1. The load is `experiments/fault-timeline`, whose percentiles come from every tenth message, by the time of the send. The median machine was 50 to 58% busy and had 1 to 3% of stolen time.
"Stolen" below is the highest of any machine over 30 s. It moved between machines within seconds, and explains more of the spread than any change.
A machine that loses its power is cut off first, so that its peers get no reset. All audits were clean unless a row says otherwise.

## Power loss of all machines

`test/promises` on 87da8eaa, at 30,000/s for 90 s: all 32 machines lost their unsynced writes after 36 s and again after 76 s, and started 2 to 3 s later. The verdict was **clean**, for 2,719,387 sends,
of which 263,854 met a full buffer in the client and 1,162 had an unknown fate. No operator's step was needed. A first attempt started nothing, because the installation itself had not been synced.
On 148924ee, 60 s with one such loss were clean too, for 1,812,927 sends.

## No fault

| Commit | Moves for stolen time | Measured, s | p50; p99, ms | Handovers in 90 s | Stolen, % | Generator's lag at p99, ms |
|---|---|---|---|---|---|---|
| 87da8eaa | No | 3 to 12 | 130; 452 to 598 in each 3 s | 27 | 45, 44, 38 and 27 on four machines | 46 |
| c24a0589 | From 12 points | 15 to 55 | 124; 309 | 39 | 27, and 22 on the generator | 56 |
| c24a0589 | No | 15 to 53 | 116; 226 | 7 | 19 | 5 |
| c24a0589 | From 12 points | 15 to 53 | 110; 210 | 35 | 15 | 17 |
| c24a0589 | No | 15 to 53 | 122; 259 | 5 | 22 | 11 |
| d31fba0a | From 25 points | 10 to 37 | 120; 236 | | 56 and 53 | |
| fda8c8a3 with change 3 | From 25 points | 10 to 38 | 112; 213 | | 38 | |
| The same | From 25 points | 10 to 36 | 120; 352 | | 53, 30 and 28 | |
| 148924ee, `hopgate bench` | From 25 points | 15 to 120 | 117; 264 | | 29 | 22 |
| The same | From 25 points | 15 to 120 | 109; 209 | | 29 | 6 |

The tail is the machines with over 25% of stolen time: relayers and signers there add 100 to 200 ms. Such a machine is 75 to 90% busy, which counted as *busy* and not as *saturated*. So a leader needed up to 22 s of
uninterrupted cause to leave, one stayed for 90 s, a relayer never left, and a leader that left a slow disk chose such a machine.

**Change 1: stolen time is a cause of its own** for leaders, signers, relayers and proposers, and excludes a target. They now leave within 2 to 8 s. The first threshold, 12 points, was wrong. A handover adds about 200 ms to
its ledger's sends for 400 ms, and up to 800 ms with 12 s of finality, where the producer repeats all unanswered transactions. The ledger's median was the same before and after a move at 14 to 20%, and fell by up to 150 ms from 35% on.
The threshold is now 25 points. **The alternating runs above show no gain of p99**, because none of them had the stolen time of the first.
The later rows had it, and also the other changes of those commits.

Not changed: *busy* moves near 60% gain nothing either. Leaving out the messages that they touch lowers p99 by 5 to 17 ms.
Once, four leaders stayed for 20 s on a machine whose signatures and commits were up to 700 ms late, at little stolen time, which gave a p99 of 2 s. The probable cause is that silent followers are no candidates; 8c233252 changes that.

## One slow machine

| Commit | Fault | What the machine had | Left after | p99 from 15 s on, ms | Stolen, % |
|---|---|---|---|---|---|
| 87da8eaa | Disk at 5 MiB/s | Two leaders, a relayer, an attestor | 4 and 8 s | 256 to 361 in each 3 s | 19 |
| c24a0589 | The same | The leader of `hub-a` | 7 s | 268 | 12 |
| 87da8eaa | 100 ms and 2% loss | A hub's follower, a relayer, a watcher | 8 to 9 s | Up to 1,985: the four leaders above, on another machine | 30 |
| 87da8eaa | The same | Three leaders, two watchers, an attestor | 9 to 10 s | 281 to 334 in each 3 s | 54 |
| c24a0589 with change 1 | The same | The relayer of `hub-a`, two leaders | 6 to 8 s | 269 | 14 |
| c24a0589 with change 1 | The same | The leader of `hub-b` | 7 s | 311 | 43 |

Of what remains, 30 to 90 ms is the generator, whose event streams stay on the former leaders.

## Power loss of both hub leaders' machines

*Affected* messages cross a hub, and are under way during the 5 s from the loss, as in `leader-kill`. The machines stay down.

| Commit | Affected p99, ms | p99 from 15 s on, ms | Stolen, % | Remark |
|---|---|---|---|---|
| 87da8eaa | 1,612 | 530 | 42 | The machines returned after 29 s |
| 6a865ebd | 1,963 | 683 | 44 | The new leader's machine had up to 33% |
| d31fba0a, with a leader's CPU reserved for each hub's second replica | 2,089 | 316 | 50 | The third replica won, and one hub's leader had already moved. Dropped: placement cannot know the winner |
| d31fba0a | 2,065 | 250 | 59 | |
| fda8c8a3 with change 3 | 1,693 | 259 | 38 | |
| The same | 1,317 | 252 | 53 | |

Temporary logs showed where 2 s go. The election takes 0.5 to 0.7 s, and the blocks of about 0.3 s are lost. The relayers know the new leader 0.2 to 0.4 s later, after its handshakes with 22 to 28 agents. It then admits the backlog
on a machine with twelve other processes, and answers a poll after up to 1.4 s. A link that had lost admitted batches resubmitted 30 at once, ahead of the oldest batches of the other links.

**Change 3:** the follower that would campaign first sends its status to a busy ledger's agents once a second, which keeps the connections open. And a relayer has the short window after every loss. The two were measured only together.

## A hub fails

The load has the scenarios' mixed timeouts, except for the limited and the lossy hub. An expiry is avoidable as in [the scenarios](../../docs/internals/scenarios.md).

| Commit | Fault | Result | Stolen, % |
|---|---|---|---|
| 87da8eaa | `hub-a` down for 31 s | Unaffected: 385 to 615 ms in each 4 s, but 3,111 and 2,493 ms from 7 s after the return. 22 avoidable expiries. The generator's lag was 307 ms | 33 |
| 6a865ebd | Down for 183 s | Unaffected: 577 to 718 ms in the first 15 s, then 214 to 462. After the return 547 to 812, and 5,335 and 4,720 ms from 18 s on. 2,595 avoidable expiries, of 26,825 | 35 |
| fda8c8a3 with change 3 | Down for 31 s, with a 60 s window and its full backlog | Unaffected: 363 to 653 ms in each 5 s until 10 s after the return, then 253 to 423. 32 avoidable expiries, of 5,975 | 44 |
| 1304a9f7 | Down for 45 s, with a twin | New unordered from 3 s on: 289 to 590 ms in each 3 s, but 1,173 around one handover. The last held one came 46 s after the kill and its floor. No avoidable expiry. The audit is incomplete: the network was deleted with 88 messages inside a window | 24 |
| 1304a9f7 | Limited to 1 MB/s, with a twin | Left within 6 s. From 15 s on 310 to 1,729 ms in each 3 s, and up to 1,760 messages/s returned to the hub | 41 |
| 148924ee, with change 2 | The same | Left within 6 s. From 15 s on 1,042, 574 and 861 ms, then 215 to 363. At most 120 messages/s used the hub | 19 |
| 1304a9f7 | Drops half of its frames, with a twin | Left within 6 s. From 15 s on 298 to 727 ms in each 3 s | 25 |

- **The resends are bound by CPU, not by a disk.** After the long outage the median machine was 74% busy and the hub's 82%. Nearly every leader reports *busy*, so the rates grow slowly, and withheld messages with 5 to 15 s left expire.
  A source behind a window gets no timely feedback, and resent about 500/s for 50 s.
- **The spikes of seconds are in `submit` at single sources,** whose producers hold unaffected sends behind refused ones. Most come one window after the return, at sources with an optimistic link to the hub: its backlog matures then.
  A queue behind a window of over 30 s sets no limit, and the later run with a 60 s window had no such spike. The real window was not run: its warm-up and drain take over half an hour.
- **Change 2: a slow link keeps its hold-down.** Traffic returned to the limited hub for two reasons. A link that was first reported as stalled had the 3 s hold-down of a stop, and a new leader had none.
  Giving every stalled link that is 2 s late the long one was wrong: an optimistic link's delay grows for a moment while it catches up. It now needs 10 s without a gain.
- With the limited and the lossy hub, single destinations applied up to 1 s late on machines that were not saturated. The probable cause is their early ordered messages, whose predecessors then arrive.

## Large payloads

`--workload large-payloads` at 20,000/s for 75 s.

| Commit | p50; p99, ms | Slowest 1% |
|---|---|---|
| 87da8eaa | 1,437; 20,398 | `relay` into `hub-a`, and the limit of its largest source. All executed |
| d31fba0a, with that reserved CPU | 262; 3,955 | The same link. Stolen time was up to 46%, and the hub's machines wrote 43 MB/s |

## A wiped replica

87da8eaa, on nine machines of two cores: five replicas with 5.08 GB of state and 12 MB/s of log. One is wiped, and has 80 ms of delay and 100 MB/s. Stolen time was at most 7%.

| `net.ipv4.tcp_wmem` | Leader changes | Current after | Share of the link | p99 of the ledger's messages |
|---|---|---|---|---|
| The default, 4 MiB | Not recorded | 239 s | 33% | 209 ms |
| 32 MiB | A handover and a kill; one transfer | 74 s | 81% | 255 ms |

The limit is one connection's send buffer, of which about two thirds are in flight. A process cannot raise it beyond `wmem_max`, which is smaller. Chunks from all four peers would give about 70%, because the log after the snapshot
would still use one connection. Several connections per peer would fix both, and were not built.

The state had each payload once, because a source now withholds messages behind a stopped link. `replica-catch-up` still counted it twice, and so reported up to twice the real share. It is corrected;
[the earlier figures](../decisions/snapshot-catch-up.md) precede the withholding. One small run of the corrected scenario, with 389 MB and 50 MB/s, had 70% of the link in 16.8 s.
