# One-core machines

The question: at 30,000 messages/s on 64 machines of one core, which process or link is late while half of the CPU time is idle? Only separate machines have the tunnels and the CPU quotas that it depends on.

The machines were virtual, with user-space tunnels on their own core, a 15 s window and an ordinary user. All runs had default settings unless stated. A patched build logged each process's events, frames and delays
every 2 s, for about 0.3% of a hub leader's core. Machines' and processes' times come from `/proc/stat` and `schedstat`.

## Where the time goes

Three consecutive runs of 120 s on one network, with an unpatched build of `e99decd0` and a generator of 8 cores. Each executed all 3,601,146 messages, with no retry and a clean audit.
The start commit, `54749450`, ran once on the same machines, 20 minutes earlier, with 5,051 retries.

| | Run 1 | Run 2 | Run 3 | Start commit |
|---|---|---|---|---|
| **Overhead: p50; p99, ms** | **142; 461** | **139; 311** | **147; 430** | 368; 15,704 |
| p99.9, ms | 966 | 541 | 759 | 22,675 |
| The generator's scheduling lag at p99, ms | 2.0 | 2.4 | 2.0 | 2.6 |
| Not idle: the median machine; the 90th percentile; the highest, % | 55; 64; 81 | 55; 65; 74 | 55; 63; 91 | 58; 68; 80 |
| Stolen, likewise | 2; 9; 39 | 2; 7; 20 | 2; 9; 39 | 4; 10; 36 |
| The mean machine: user; kernel; stolen, % | 28; 23; 4 | 28; 23; 3 | 28; 23; 4 | 28; 25; 5 |
| Of that, the tunnel, % | 10 | 10 | 10 | 11 |
| `hub-a`'s first leader's machine is not idle, % | 67 | 66 | 69 | Handed over at 90 |
| Handovers | 21 | 15 | 16 | |

The stages, as the mean of all messages; of the slowest 1%, in ms. `submit` and `reading` are added, because the generator's clock offset moves time between them.

| Stage | Run 1 | Run 2 | Run 3 | Start commit |
|---|---|---|---|---|
| `submit` and `reading` | 49; 144 | 47; 139 | 53; 98 | 1,226; 15,562 |
| `block_wait` | 41; 83 | 39; 74 | 40; 66 | 77; 97 |
| `relay` | 34; 226 | 31; 93 | 34; 207 | 451; 1,836 |
| `signing` | 18; 100 | 16; 43 | 18; 120 | 94; 251 |
| `apply` | 10; 66 | 8; 22 | 9; 39 | 38; 98 |
| The others | 3; 7 | 3; 12 | 3; 50 | 117; 318 |

Calm seconds have a p99 of about 300 ms. The two slower runs each had a machine with 39% of stolen time. In run 1 it held `core-10`'s leader, and that ledger's stages were the largest part of the slowest 1%.
In run 3 the largest part was at `hub-a`, whose leader's machine had up to 37% stolen in one sample. The margin to 500 ms therefore depends on the hosts.

In the patched build, a process used on average, in thousandths of a core: a hub's leader 320, its follower 156, a core ledger's leader 103, other leaders 80, their followers 27 to 43, a relayer 68, a proposer 82 and an attestor 30.

In one run on `51dfd6d5`, `hub-a`'s leader lost power after 45 s and stayed down. The run had a p50 of 145 ms and **a p99 of 2,065 ms**, with 38 retries and a clean audit.
The seconds' p99 was 1.2 to 4.2 s for 32 s, and then about 290 ms again. The successor shares its machine with other processes. The cause of those 32 s was not traced.

## Steps

Each row is one run on the same 64 machines. From the fourth on, they include the other changes of those hours, such as [fewer packets](packets.md), so only the sections below separate the gains.

| Change | Load, s | p50; p99 overhead, ms | The next cause |
|---|---|---|---|
| None | 60 | 5,272; 32,981 | Both hubs' leaders move to shared machines |
| No hub moves | 60 | 352; 9,347 | `hub-a`'s leader saturates its own machine |
| Forwarded appends, and the balancer's higher costs | 70 | 186; 1,581 | The relayers' machines saturate |
| Placement that counts packets | 120 | 166; 766 | Episodes on single machines; the generator |
| A smaller share for spare followers, moves for stolen time, fewer hints, and a generator of 8 cores | 120 | 137; 314 and 140; 420 and 137; 303 | Ticks; a slow host under `hub-a`'s leader |

The first three stopped waiting for outcomes after 40 s, too early for two challenge windows, so their audits list unfinished messages. The others were clean.
The generator of 4 cores had a scheduling lag of 110 to 510 ms at p99, which counts as overhead. With 8 cores it was 2 to 4 ms.

## The hub's leader

Its process used 0.38 of a core, and its machine was 83% busy: the rest was the tunnel, interrupts and stolen time, which all follow the bytes that it sends. The balancer counted only the process's time.
It moved the leadership from a machine of its own to a follower's shared one, which saturated. The delays of that saturation then counted as a slow disk, and moved it again every 3 to 12 s.
Links into the hub were up to 18 s late. Without any handover of a hub, the leader's own machine saturated too, 35 s into the load. [Forwarded appends](../decisions/replication-fanout.md#in-the-product) ended that.

Wrong guesses: garbage collection is 1.6% of that core, and publications already omit the batches that wait for a window.

## Placement

The ten shared relayers used 0.065 of a core each, and their packets about 0.1 more, while placement counted 0.04. Their machines, each with a leader too, were seven of the ten busiest, at 65 to 78%, against a median of 58%.
With weights that include the packets, no relayer shares a machine with a first leader. In the next runs the 90th percentile of the machines fell from 69 to 65%.
A regression of the machines' time on their roles failed, because placement makes the sums equal. The weights are the processes' own times plus an estimate for their packets.

## Longer ticks buy little

One run fixed all ledgers' intervals in turns of 30 s. The machines' mean was 57% at 88 ms, 53% at 112 ms and 51% at 140 ms, against 56 to 58% with adaptive ticks. The p99 of calm seconds rose from about 320 to 430 ms.

## A busy machine starves only its leader

Stolen time on these machines is mostly self-made. The host's quota includes its emulation of the devices, so a machine at 55% had none, at 80% a tenth, and at 100% a fifth. Hosts also slow down for 5 to 15 s at a time.
In such an episode the kernel gives every process an equal share. Followers need less than that and do not notice, while the leader, at 0.12 of a core, had publication delays of 1 to 2 s.

A follower that is not a preferred signer now sets its session's nice value to 10. [Earlier trials](../decisions/adaptive-ticks.md#tried-and-dropped) lowered all ordinary replicas, signers included, and lost. In one run of 245 s,
the rule was on in every other 30 s. These are means over the leaders' intervals of 2 s, without the hubs, as off; on.

| The machine is not idle | Intervals | Followers at nice 10 | Publication delay, ms | Its highest in the interval, ms | A leader's wait per second of running | A relayer's |
|---|---|---|---|---|---|---|
| Below 60% | 1,804; 1,974 | 34% | 6.3; 5.9 | 21; 20 | 1.5; 1.3 | 1.7; 1.6 |
| 60 to 70% | 469; 608 | 57% | 8.5; 7.8 | 34; 29 | 2.1; 1.7 | 2.4; 1.9 |
| 70 to 80% | 119; 159 | 72% | 16; 11 | 74; 44 | 3.3; 2.2 | 3.5; 2.4 |
| 80 to 90% | 37; 37 | 80% | 55; 18 | 195; 72 | 4.7; 2.9 | 5.7; 2.7 |
| More | 11; 9 | 79% | 182; 30 | 504; 127 | 11.0; 3.9 | 8.0; 5.5 |

The fraction at nice 10 grows with the load, because leaders move their signers off busy machines.

## 163 ledgers

`topology generate --ledgers 163 --hubs 4 --seed 7` has four hubs of 59 to 71 links. Of 144, 152 and 160 machines, only 160 give each of their 28 replicas and 12 relayers a machine. The load was 30,000 messages/s.

| Change | Result |
|---|---|
| None; a generator of 4 cores | A collapse within 20 s. A hub's leader had 850 frames/s of link state while calm, and 4 to 5 MB/s each way once hints had spread, because each heartbeat repeats every advertisement |
| Hints stay on their trees at a ledger with over 32 links; fewer hints; all ticks fixed at 140 ms | About 520 frames/s. It kept up, with three hubs' leaders at 75 to 87%. Two saturated when the ticks were set to 112 ms |
| Adaptive ticks, which the hubs' neighbours follow | It kept up for 38 s. Then a hub's leader left its own machine at 91%, and its successor fell 17 s behind. The backlog lasted until the load ended |
| A leader stays on its own host; forwarding from 1 MiB/s | **p50 250 ms, p99 2,349 ms**, over 150 s. All 4,499,533 messages executed, with 4,721 retries and a clean audit |

In the last run, seven machines lost power after 107 and 115 s and stayed down: a follower of each hub, a hub's relayer, and two machines with a leader and 7 or 8 other processes. The median machine was 45% busy and the 90th percentile 56%.
Stolen time was 2% on the median machine and 24% on the worst. **The target of 500 ms is missed.** Calm seconds had a p99 of 430 to 700 ms, and the tail is three hubs' leaders, at 78 to 84%, in two episodes that began before the faults.

What stands in the way:

- Such a leader handles 1,400 events/s, with a flat profile. From 112 to 196 ms, its relayers' frames fall by only a tenth. Admission and signature checks are about 15% of the core, and the tunnel with its kernel worker 26%.
- The governor lowered those hubs to 112 or 140 ms at 85%, and one episode followed. It bounds the interval by the run-queue ratio, which is low for a process that is alone. A leader on its own host should ignore that bound. That is not tried.
- A change of such a leader costs more than its spare CPU: 65 neighbours exchange all advertisements with it, and it sent up to 1,000 frames/s to its followers. The loss of a hub's leader was not run. Give these hubs two cores.
