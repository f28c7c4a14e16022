# One slow machine among small ones

## Questions

One machine cannot answer these, because its processes share their cores, their disk and their kernel.

1. At 30,000 messages/s on 64 one-core machines, who makes the slowest 1% late in `relay`: the relayer, the attestors or the receiver? Does each change of the flow control, the relayers and the balancer remove its part?
2. What is the p99 on 64 × 1, 32 × 2 and 16 × 2 cores, in alternation with 54749450?
3. What does one machine with a slow disk, a lossy link, 2 Mbit/s or a healed cut cost?
4. At twice the capacity of 16 × 2 cores, how late are accepted messages, and do all of them settle?
5. If those targets hold: does the p99 stay level for 25 minutes with the real window on 32 × 2, and what is it on the 163-ledger network?

## Method

The machines are virtual, with user-space tunnels on their own cores. Each run has a new reference network with a 15 s window, a 16 MB history and a 48 MB event log, an ordinary user, and a generator on 8 further cores.
The load starts as soon as `health` passes, and no warm-up is left out. Machines' times come from `/proc/stat`, once a second. `submit` and `reading` are added, because the generator's clock offset moves time between them.

`experiments/batch-trace` (for ae6fc3b1) notes when a quarter of the batches are published, reach their relayer, have their evidence, are submitted and are admitted. A step between two machines is counted from its fastest
sample plus 1 ms, which removes their clocks' offset. Batches behind a window are left out.

## Where the time went, on ae6fc3b1

64 × 1 cores. Every message executed, without a retry and with a clean audit.

| | 90 s | 90 s | 60 s | Limit, and how it is counted |
|---|---|---|---|---|
| Typical message; slowest 1%, ms | 127; 812 | 118; 412 | 114; 355 | About 200 at p99, which is what calm seconds have: two ticks, and 70 ms of work and packets |
| The slowest 1% of messages, ms: `relay`; `signing`; `prepare` and `apply`; `block_wait`; `submit` and `reading` | 692; 159; 185; 63; 62 | 260; 90; 60; 58; 68 | 160; 66; 31; 71; 95 | |
| The mean batch's `relay`, ms: to the relayer; attestors and other evidence; held there; to the receiver's admission | 9; 3; 0.5; 5 | 15; 3; 0.1; 4 | 6; 3; 0.1; 4 | 1; 2; 0; 1 |
| The same of the slowest 1% of batches | 32; 34; 45; 151 | 124; 14; 13; 48 | 85; 15; 8; 56 | |
| Machines not idle: half; 90%; the last, % | 45; 56; 81 | 46; 53; 71 | 47; 56; 66 | |
| The mean machine: user; kernel; disk; stolen, % | 23; 19; 0.7; 3.7 | 23; 18; 0.6; 4.1 | 23; 19; 0.5; 4.3 | |
| Stolen: half; 90%; the last, % | 2; 11; 21 | 3; 8; 29 | 2; 9; 36 | |
| Why the last were last | `hub-a`'s leader: 132 of the 151 ms to a receiver | `hub-a`'s leader: 122 of the 124 ms to a relayer | A handover of `core-13`, and `hub-a`'s leader | |

**The first guess was wrong: the relayers are not the tail.** `relay` is large because it contains the time that frames wait at either leader, and no source set a limit. The leader of `hub-a` needs 0.33 of a core, and its machine is 65% busy.
When that host slows down, for 10 to 25 s at a time, the machine is full. In the first two runs the hub left its own slow host within 7 s, and then stayed for 25 s on a shared machine at 90 to 100%, beside followers' machines at 45%.

Over the 64 machines, the kernel takes 7.8% plus 5.8% per 1,000 segments/s of the product's sockets, and 0.09% per MB/s. So bytes do not matter, and I dropped the idea of serving publications from a follower.
The hub's leader had 2,800 segments/s: 35% with relayers, 26% with followers, 15% for the state of links and 13% with the generator. BBR's pacing rates were all above 400 Mbit/s, so they delay nothing.

## Steps

One run of 90 s each, on the same machines, whose hosts' speed changes by the minute. So a row shows the next cause, and proves no gain.

| Commit | New in it | 64 × 1: p50; p99, ms | 16 × 2 | The next cause |
|---|---|---|---|---|
| 1332a9b5 | A late leader moves, and a busy one stays | 107; 235 | | The 4 s before a move |
| e93daa30 | Standbys race; the fastest signers | 125; 395 | 350; 14,139 | A hub's handover costs 3 s with a p99 of 800 ms. On 16 × 2, `hub-b` moved four times in 7 s, and `core-13` was then limited for 47 s |
| 1661b6e1 | Claims follow a new leader at once | 111; 345 | 256; 771 | Both hubs stayed late for 20 s before they moved |
| c537869c, on new machines from here on | One rule for limits; cheap handovers for clients and neighbours | 123; 377 | 273; 610 | Stolen time on two followers' hosts gave four ledgers ticks of 200 to 280 ms |
| 6375609b | That time is discounted; a late ledger bounds its batches | 111; 231 | | Ticks. 32 × 2 had 109; 237, and 54749450 directly afterwards 418 and 323 |

## Against 54749450

f7822c38 and 54749450 alternated, with 90 s of load each. The three sizes ran at the same time, on their own machines. Every message executed. f7822c38 set no limit, and had 2 retries in all.

| | Target | f7822c38: p99, ms | 54749450 | f7822c38: p50 | 54749450 | Handovers | 54749450 |
|---|---|---|---|---|---|---|---|
| 64 × 1 | 400 | **269; 306; 248** | 987; 711; 928 | 115; 125; 116 | 135; 133; 140 | 13; 15; 15 | 43; 37; 26 |
| 32 × 2 | 250 | **290; 315; 232** | 396; 304; 285 | 112; 118; 104 | 133; 124; 122 | 26; 31; 29 | 25; 19; 25 |
| 16 × 2 | 1,000 | **691; 601; 575** | 966; 1,654; 887 | 251; 265; 254 | 262; 314; 275 | 16; 19; 26 | 29; 46; 31 |

32 × 2 misses its target, and its gain is within the noise. In the first run of 54749450 there, the generator had 42% of stolen time and a lag of 195 ms. All other lags were at most 45 ms.

**The first three audits on 16 × 2 were not clean,** two of f7822c38 and one of 54749450. They had 191,403, 329,545 and 202,190 reports of `observed_before_final` and `reported_before_final`, and nothing else.
These machines have no time service, and had run for an hour. During the second of them I measured their clocks at 0 to 121 ms ahead of the generator's, with a tolerance of 100 ms.
I set all machines' clocks after the third run, and the other three audits were clean, like all twelve of the other sizes. That is the cause which was only suspected [before](where-the-time-goes.md#small-machines).

These are the worst runs of f7822c38:

| | 64 × 1 | 32 × 2 | 16 × 2 |
|---|---|---|---|
| Typical message; slowest 1%, ms | 125; 306 | 118; 315 | 251; 691 |
| Limit: the p99 of calm seconds, ms | About 200 | About 200 | About 500, because the CPU needs long ticks |
| The slowest 1%, ms: `submit` and `reading`; `block_wait`; `relay`; `signing`; `prepare` and `apply` | 140; 86; 63; 46; 26 | 92; 88; 135; 32; 26 | 192; 121; 327; 140; 94 |
| Machines not idle: half; 90%; the last, % | 53; 63; 70 | 51; 61; 77 | 69; 79; 80 |
| Stolen, likewise | 3; 11; 29 | 8; 16; 45 | 5; 10; 29 |
| The mean machine: user; kernel; disk; stolen, % | 25; 22; 0.6; 5 | 23; 21; 1.2; 8 | 35; 28; 1.4; 6 |
| Why the last were last | Long ticks at two sources and `hub-b` | Long ticks at `core-20`, and `hub-a`'s leader | `hub-b`'s leader |

## One slow machine

64 × 1 at 30,000 messages/s, one run of 320 s per commit. Each fault lasted 20 to 25 s. A figure is the p99 in ms of all messages that were under way meanwhile, so the first second of a fault hardly counts; the target is 800. No run had a refusal, a retry or a violation.

| Machine | Fault | 23da4238 | c537869c | d9de0b95 |
|---|---|---|---|---|
| `hub-b`'s leader | Disk at 1 MiB/s | 1,389 | 385 | 335 |
| `hub-a`'s relayer | 100 ms of delay, 2% loss | 438 | 319 | 379 |
| `hub-b`'s relayer | 2 Mbit/s | 1,080 | 408 | 483 |
| `hub-a`'s relayer | Cut off; from 5 s after that has healed | 948; 572 | 356; 290 | 288; 266 |
| Two ordinary leaders | 100 ms of delay, 2% loss | 434 | 267 | 263 |
| Two others | 2 Mbit/s | 502 | 238 | 380 |
| Two others | Cut off; healed | 657; 364 | 376; 342 | 631; 306 |
| The whole run: p99; p99.9 | | 760; 1,760 | 315; 730 | 339; 1,340 |

The generator of the first run had about 50% of stolen time and a lag of 221 ms, so that column is too high. A hub's leader was not tried with a slow link, nor was 54749450, nor the other two sizes.

## Twice the capacity

16 × 2 was offered 70,000 messages/s with `--refuse-when-overloaded`. Nothing expired. Each row is one run, on one of five sets of machines. **Accepted messages are later than before these changes.**

| Build | Set | Load, s | Executed per second | Accepted: p50; p99, s | Retries, thousands |
|---|---|---|---|---|---|
| ae6fc3b1, before the changes | 1 | 150 | 55,300 | 0.7; 5.9 | 10 |
| The same | 5 | 100 | 47,600 | 0.8; 13.7 | 6 |
| 23da4238: quick moves of leaders, and refusals per destination | 4 | 60 | 51,500 | 2.4; 46 | 146 |
| 1661b6e1: with the standbys' races | 5 | 60 | 46,100 | 1.2; 32 | 54 |
| 01ef8dbb, the last with the old limiter, without races | 4 | 100 | 39,700 | 0.9; 25 | 100 |
| c537869c: the new limiter, without the bound on the probe of `cpu` | 1 | 150 | 38,000 | 2.3; 34 | 113 |
| **6375609b:** that bound, the bound on batches, and fewer moves among full machines | 1 | 150 | 44,900 | 0.9; 22.7 | 43 |
| 702a6d2a with [the rule for a delayed standby](../bugs/limits/both-relayers-deliver-for-a-saturated-ledger.md) | 1 | 100 | 47,600 | 1.1; 18.3 | 19 |
| That without races | 2 | 100 | 43,400 | 0.9; 31 | 48 |
| That without the bound on batches too | 3 | 100 | 50,700 | 0.6; 17.9 | 13 |
| f7822c38 with `experiments/overloaded-hub`: a hub does not move to a machine that it would fill | 4 | 60 | 57,300 | 0.6; 51 | 82 |
| f7822c38, with no move of a role that costs a quarter of a core | 5 | 60 | 56,700 | 1.1; 15.1 | 13 |

The tail is a few links into a hub, and is worst for the messages of the first 15 to 20 s, before the first refusal. The loss appears by 23da4238, where the hubs moved 13 times; in the best run of ae6fc3b1 they never did.
So I suspected the races, the limiter and then the moves. Removing any one did not restore the old figures, and a hub that had to stay was worst of all. **The cause is not established:** one build differs by a factor of two between runs.
The other change of 23da4238 is untested: a refusal no longer slows a producer's other destinations, which admits more. I kept the changes, because the old bug was a p99 of up to 16 s below the capacity.

### Messages without an outcome

Earlier audits ended with up to 149,137 messages that had no outcome. The three runs of 150 s were followed until every message was settled, which took 97 to 118 s, and their audits were clean.
In the run of 6375609b, 497,000 messages were in flight at the end of the load, 12,730 after 25 s, 913 after 40 s and 11 after 50 s. A message with two windows has a floor of about 50 s, to which an overload's delay is added.
So a wait of 60 or 70 s can end before such messages are due. Two runs of 60 s above ended that way, with 39 and 12 messages after 65 s; those networks were deleted, like the earlier ones.

## 25 minutes with the real window

6375609b ran once on another 32 × 2. All 45,011,074 messages were followed until they had executed, with 725 retries and a clean audit. The backlog was level at 4.97 million, and the largest process had 407 MiB.
**The p50 was 120 ms and the p99 668 ms, against a target of 250.** The median second's p99 was 214 ms in the first five minutes, and 274 to 279 ms in each later five. The median machine had 6% of stolen time and the worst 31%.
The generator had 18%, and a lag of 54 ms at p99.

One episode is most of the tail. At 623 s `hub-a` left a host with stolen time for a machine that was 68% busy, filled it, and moved again 5 s later. Its links became 2 to 3 s late, 18 limits started,
and the messages of the next 80 s had a p99 of up to 6 s. In the whole run, the slowest 1% had 832 ms of `detour`, 726 of `submit` and `reading`, and 382 of `relay`. So a stall of 5 s still costs a minute of detours.

## What stands in the way

- **64 × 1** is within twice its limit. Ticks are now the largest part of the slowest 1%.
- **32 × 2:** a tenth of its machines had 14 to 46% of stolen time. A hub's leader is one event loop, and is late for the second or two until it has moved.
- **Packets** fell by only 3%, and the kernel still takes a fifth of each machine. [The other options](packets.md) each save 1 to 8%, and cost latency or tolerance of stalls.
- **Overload:** 15 to 20 s of twice the capacity are admitted before a queue shows, and a link is FIFO.
- The 163-ledger network was not run, because 32 × 2 had missed its target.
