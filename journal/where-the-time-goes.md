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
and the rule `negative_overhead` ignores `--clock-tolerance`. That is the probable cause; the rule is unchanged.

## What stands in the way

- **100 ms:** ticks are 72% of the tail. Ticks of 40 ms gave 143 ms, for 1 more core and 2.2 KB more per message, and no other schedule gains 2% ([model](adaptive-ticks.md)).
- **400 µs:** the profile is flat. The gains of the key tables, the donors and `Apply` (8, 3 and 5% on small networks) paid in part for the shorter default ticks.
- **60,000 messages/s and failover at the peak:** one shared disk of 300 to 600 MB/s, of which the peak writes 340.
- **Small machines:** the kernel's time per frame, followers that cannot leave a slow machine, and limits that start below the capacity.
