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
