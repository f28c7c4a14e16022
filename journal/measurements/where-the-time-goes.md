# Where the time goes

The main job is the reference network at 30,000 messages/s. It is a stream of single requests, so the tables give the typical message and the slowest 1%, and the spread between processes or machines.

## One machine, 9a6fbb7e

One run of 60 s on 32 Xeon vCPUs, as an ordinary user, with a 15 s window, an 8 MB history and a 16 MB event log. The audit was clean, without a retry. The host took 1.7% of the CPU in the
sampled 20 s, and 7.6% over the whole run. Times of processes come from each thread's `schedstat`, and the split of the CPU time from 8 s of `perf record -a -g`, by the first matching class of each stack.

| Question | Measured | Limit, and how it is counted |
|---|---|---|
| Overhead, typical; slowest 1% | p50 104 ms; p99 201 ms | About 15 ms at p99 with free ticks: `relay`, `signing` and `apply` of the slowest 1% on an idle machine. About 100 ms with the ticks that 60% of 32 cores can pay for: two ticks of 40 ms and 20 ms of work |
| CPU per message | 587 µs (17.6 cores) | 147 µs at warm prices and about 280 µs at the prices under load: signature checks, `Apply` on 20 replicas and the agents' frames ([count](cost-results.md#the-roofline)) |
| Disk per message | 11.6 KB, 359 MB/s, the disk 46% busy | 4.4 KB: the mean payload of 220 B once on each of the 20 replicas that a message visits |
| p50; p99 by hops, ms | 1: 70; 135. 2: 98; 171. 3: 119; 208. 4: 139; 236 | |
| Phases of the mean message (106 ms) | Waiting for a tick: `submit` 37, `block_wait` 41. Work and waiting for a core: `relay` 12, `apply` 7, `signing` 7, others 2 | |
| Phases of the slowest 1% (219 ms) | `submit` 55, `block_wait` 65; `relay` 44, `signing` 30, `apply` 20, others 4 | |
| Cores per process: half; 90%; the last | 0.035; 0.091; 0.49, the leader of `hub-a` | |
| The machine's time | 62% busy, 34% idle, 1.7% waiting for the disk, 1.7% stolen | |
| The busy time | Computing 89%: signatures 25, hashing 13, allocation and GC 8, scheduler 3, other logic 40. Sending 9%. Disk calls 2% | |
| Waiting for a core | 1.18 s per second of running, over all processes; 1.15 s for the leader of `hub-a` | |
| Why the last were last | Three or four hops through a hub: 54 ms at `hub-a` and 28 ms at `hub-b`. No fault and no disk wait (`commit` is 0) | |

So messages mostly wait for ticks (73% of the mean, 55% of the tail), and ticks are long because each costs CPU. The rest of the tail is the hub leaders' wait for a core.
The order of work follows: less work per tick and message, ticks that follow the spare CPU, and leaders that avoid busy machines.

## Questions for several machines

One machine shares its cores, its disk and its clock among all processes, and has too little disk for a long run beside other work. These need separate machines:

1. How uneven are 32 and 16 two-core machines at this rate, and which process makes the last one last?
2. Do the latency and the memory stay level for 25 minutes with the real window, and through a hub's outage with that backlog?
3. Does an overloaded network of small machines refuse, or collapse?

## One machine, after the changes

The same machine and method, on a3a84787, with a clean audit. The host took 10.9% of the CPU in the sampled 20 s, and a few small tests ran beside it, so the two runs are no comparison of speed.

| Question | Measured | Limit |
|---|---|---|
| Overhead, typical; slowest 1% | p50 99 ms; p99 195 ms | About 100 ms at p99 |
| CPU per message | 544 µs (16.3 cores) | About 280 µs, counted before the key tables |
| Disk per message | 11.2 KB, 331 MB/s, the disk 60% busy | 4.4 KB |
| Phases of the mean message (101 ms) | `submit` 37, `block_wait` 40; `relay` 9, `apply` 7, `signing` 6, others 2 | |
| Phases of the slowest 1% (202 ms) | `submit` 70, `block_wait` 75; `relay` 20, `signing` 14, `apply` 14, others 9 | |
| Cores per process: half; 90%; 99% | 0.036; 0.087; 0.20 | |
| The machine's time | 56% busy, 31% idle, 2.3% waiting for the disk, 10.9% stolen | |
| The busy time | Computing 87%: signatures 19, hashing 10, allocation and GC 9, scheduler 3, other logic 46. Sending 11%. Disk calls 2% | |
| Why the last were last | They waited for ticks (72%), above all at the hubs | |

These runs alternated on an otherwise idle 32-core EPYC machine. The first pair was the warm-up. All audits were clean, without a retry.

| Commit | p99, ms | Cores under load | Disk, KB | Stolen CPU, % | I/O wait, % |
|---|---|---|---|---|---|
| e47890b | (2,879); 1,290; 477; 180 | (18.0); 15.5; 15.2; 15.4 | 11.3 to 11.5 | (1.5); 0.5; 0.7; 0.8 | (3.9); 11.1; 4.4; 2.9 |
| c5475837 | (177); 186; 174; 169 | (15.7); 16.1; 15.2; 15.1 | 11.2 to 11.3 | (0.2); 0.8; 0.1; 0.2 | (2.1); 3.9; 2.6; 1.8 |

Two earlier runs with default settings, each the first on a new machine, were far worse: e0aa307c had 1,723 ms with 12% stolen, and 7d97cfb2 952 ms with 16%. Their tails were in `submit`.
The first guess was false throttling, and it made the limits start later. But no limit was shown, and the second run's spikes hit all sources at once, so a stalled generator is as likely.

Single runs of e0cb1705 at full size: `leader-kill` 725 ms, `leader-pause` 865 ms, `storm` 318 ms, `four-hops` 329 ms, and `test/promises` clean with 1,812,927 sends under random faults.
On b829d0d7, `leader-kill` had 3,145 ms with 10% of I/O wait, `leader-pause` 1,018 ms and `leader-partition` 697 ms, and an intermittent leader was replaced in 2.95 s.
At 60,000 messages/s, e0cb1705 executed 96% of the sends on 20.7 cores, with a p99 of 11 s.

## Small machines

Virtual machines with user-space tunnels on their own cores, a 15 s window and an ordinary user. The generator had its own machine. Machines' times come from `/proc/stat` over 40 s of the first run.
Each network of a3a84787 had two runs of 120 s, with default settings and 30,000 messages/s. The audits were clean but for the first on 16 × 2, where 149,137 messages had no outcome
when the wait of 70 s ended. After the second, `core-20`, the most delayed source, listed no overdue message.

| Machines | p50; p99, ms | Not idle, %: half; 90%; the last | Stolen, %: the same | Mean time: user; kernel; disk; stolen; idle, % | Slowest 1% |
|---|---|---|---|---|---|
| 32 × 2 | 130; 330 and 121; 266 | 53; 59; 75 | 2; 7; 23 | 27; 24; 0; 4; 46 | `submit` 183, `relay` 78, `block_wait` 73, `signing` 39 |
| 64 × 1 | 274; 7,881 and 214; 3,613 | 56; 62; 80 | 2; 7; 44 | 27; 24; 0; 4; 46 | `submit` 6,853, `relay` 1,341 |
| 16 × 2 | 25,444; infinite and 641; 5,382 | 86; 93; 99 | 9; 14; 39 | 40; 35; 0; 10; 15 | `submit` 87,774, `relay` 28,402 |

The last machine of each set was the one with the most stolen time. The kernel takes nearly as much as the product's code, against a tenth on loopback: frames are the cost here.
The limit for 16 × 2 is therefore the CPU itself. On 64 × 1 it is not: half of the time is idle while the sources hold sends back, and which queue sets those limits was not examined.

Earlier single runs, on other machines with up to 56% of stolen time:

| Machines | Commit | Setting | p50; p99, ms | Remark |
|---|---|---|---|---|
| 16 × 2 | 9a6fbb7e | Default | 44,204; infinite | 3.0 million retries for 3.6 million messages. It stayed collapsed at 15,000/s afterwards |
| 16 × 2 | 9a6fbb7e; 2240fc34 | `--block-interval 200ms` | 376; 1,083 and 313; 938 | No retry. **No run with adaptive ticks and limits has matched these** |
| 16 × 2 | f50ca693; 91609ee9 | Default | 404; 15,163 and 331; 5,599 | The tail is `submit` |
| 16 × 2 | f50ca693 | 60,000/s offered, with refusals | 712; 9,462 for accepted messages | 36,000/s executed, 1% retries, and a p99 of 450 ms at 15,000/s afterwards |
| 32 × 2 | 0238dcb1 | Default | 142; 337 | The audit found 85,743 answers before finality. The clocks were then measured at −48 to 163 ms from the generator's, with a tolerance of 100 ms; they were set for the next runs |
| 32 × 2 | 91609ee9 | A power loss of both hub leaders' machines, then a lossy machine, then a slow disk | 188; 4,444 | Clean. The generator had 39% stolen time and a lag of 1.5 s, so the latency says little. `host replace` under that load took 29 s |
| 32 × 2 | 9a6fbb7e | 25 minutes with the real window | 198; 4,309 | All 45,011,074 executed, with a level backlog of 5.0 million and at most 402 MiB per replica |

The audit of the long run found one violation: a message over a 10-minute window was seen 0.4 ms before the end of its floor. Those clocks drifted by up to 45 ppm, or 27 ms per window,
and the rule `negative_overhead` ignored `--clock-tolerance`. That is the probable cause. The rule now allows that tolerance.

## What stood in the way at a3a84787

- **100 ms:** ticks are 72% of the tail. Ticks of 40 ms gave 143 ms, for 1 more core and 2.2 KB more per message, and no other schedule gains 2% ([model](../decisions/adaptive-ticks.md)).
- **400 µs:** the profile is flat. The gains of the key tables, the donors and `Apply` (8, 3 and 5% on small networks) paid in part for the shorter default ticks.
- **60,000 messages/s and failover at the peak:** one shared disk of 300 to 600 MB/s, of which the peak writes 340.
- **Small machines:** the kernel's time per frame, followers that cannot leave a slow machine, and limits that start below the capacity.

## Further questions for several machines

1. On 16 × 2, which queue starts the limits below the capacity, and does a network without false limits match the 0.9 to 1.1 s of fixed ticks?
2. On 64 × 1, which process or link is late while half of the CPU time is idle? [The hubs' leaders](one-core-machines.md).
3. How much of the kernel's time goes with the number of frames, where each crosses a tunnel?
4. With a disk per machine, what do a power loss, a slow machine and a hub's outage cost?

## Small machines, after forwarded appends

[One-core machines](one-core-machines.md), [saturated machines](../decisions/saturated-machines.md), [packets](packets.md) and [faults](faults-on-small-machines.md) answer those questions.
These are three consecutive runs of 120 s of e99decd0 on 32 × 2 cores, with default settings and a 15 s window. The generator had 8 cores and a lag of 2 to 4 ms at p99. All audits were clean.

| Run | p50; p99, ms | Retries | Not idle, %: half; 90%; the last | Stolen, %: the same | Mean time: user; kernel; disk; stolen; idle, % |
|---|---|---|---|---|---|
| 1 | 113; 230 | 0 | 54; 58; 62 | 1; 8; 14 | 26; 23; 1; 3; 47 |
| 2 | 140; 15,901 | 2,264 | 55; 62; 68 | 2; 7; 35 | 27; 23; 1; 4; 45 |
| 3 | 113; 231 | 0 | 51; 60; 68 | 2; 11; 38 | 26; 22; 1; 5; 47 |

| Phases, ms | `submit` | `block_wait` | `relay` | `signing` | `apply` | `detour` |
|---|---|---|---|---|---|---|
| Run 1, the mean message (116) | 39 | 35 | 23 | 12 | 6 | |
| Run 1, the slowest 1% (249) | 66 | 76 | 66 | 26 | 12 | |
| Run 2, the slowest 1% (19,188) | 11,726 | 58 | 3,613 | 118 | 59 | 3,547 |

In run 2, `hub-a` was led by its second replica, whose machine had under 5% of idle time from 17 s of the load on, with 11 to 14% stolen. The hub reported its links as slow at 38 s, and handed over at 41 s.
The sources' backlog then lasted until about 80 s. Why the leader stayed for over 20 s was not found. A suspect is the rule that a leader alone on its host does not move for its own load.

## One machine, against the releases

Runs of 60 s at 30,000 messages/s alternated on 32 EPYC cores, with a 15 s window. A first run of 15 s on the new machine, of e99decd0, had a p99 of 1,948 ms, with 4.6% stolen and a generator that lagged by 1.4 s.

| Commit | p50, ms | p99, ms | Cores | Disk, KB | Retries, thousands | I/O wait, % | Stolen, % |
|---|---|---|---|---|---|---|---|
| df89c70 | 7,582; 338; 2,939 | 29,655; 12,337; 40,272 | 20.2; 19.7; 18.1 | 32 to 35 | 320; 173; 266 | 19; 16; 25 | 9.0; 0.1; 0.2 |
| 635ed7f | 11,698; 1,077; 1,847 | 38,765; 15,892; 16,359 | 17.3; 20.2; 19.5 | 31 | 348; 209; 211 | 27; 20; 18 | 8.1; 0.2; 0.0 |
| e99decd0 | 124; 100; 95 | 454; 190; 173 | 16.4; 16.3; 15.3 | 10.9 to 11.2 | 0 | 3.3; 2.8; 3.0 | 6.5; 0.6; 0.7 |

The first runs of the earlier commits left 86 and 1,559 messages unfinished after 60 s. All other audits were clean. The disk limits both earlier commits.

| Phases of e99decd0, ms | `submit` | `block_wait` | `relay` | `signing` | `apply` | `commit` |
|---|---|---|---|---|---|---|
| Run 2, the mean message (101) | 38 | 42 | 9 | 6 | 6 | 0 |
| Run 2, the slowest 1% (199) | 59 | 89 | 17 | 13 | 10 | 4 |
| Run 1, the slowest 1% (617) | 59 | 49 | 138 | 80 | 35 | 194 |

These runs of cec0d253 had 40 s of load and a 5 s window:

| Question | Result |
|---|---|
| 15,000/s on 16 cores, alternating with 635ed7f, twice | p99 270 and 280 ms on 10.0 and 10.3 cores, against 1,416 and 608 ms on 13.0 and 12.7 |
| The peak with two backups of `hub-a` (21 and 66 MB), and without; one run each | p99 176 and 210 ms. So no cost shows, at that small size |
| `four-hops`; `storm`, for 30 s | 184 ms; 165 ms |
| `leader-kill`; `leader-pause`, with `-duration 30s` | 186 ms; 698 ms. **These do not test the target:** that flag lengthens the affected interval from 5 s, which dilutes the stall. The same holds for any earlier run with it |

## What stands in the way

- **100 ms:** ticks. With `--block-interval 40ms` the p99 is 120 ms, for a fifth more CPU ([roofline](cpu-roofline.md)).
- **400 µs:** the bound is about 270 µs, and the rest of the profile is flat. Profile-guided optimization, huge pages and heap settings gained nothing.
- **Small machines:** a hub's leader is one event loop. When its machine is slow, the queue grows for seconds before it moves, and the backlog takes longer to drain. Each packet costs about 200 µs in the tunnels.
- **Overload:** most of a message's work lies behind finality delays, so a queue shows only after 10 to 15 s, and links are FIFO.
