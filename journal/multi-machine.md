# Runs on many machines

docs/scaling.md has the method. Every figure is one run, and the code changed between runs, so none of the comparisons meets
the rule of three alternating runs. Networks of different sizes ran at the same time on disjoint machines.

## Sizing runs

Builds: **old** stretches the block interval by the lag after Apply and claims every 120 ms; **pre** measures the lag before Apply;
**off** never stretches; **new** is pre with claims every 60 ms (3c92830). Overhead is in ms, of the worst shard.

| Machines | Build | Interval | Rate | p50 | p99 | Retries |
|---|---|---|---|---|---|---|
| 16 × 2 | old | 40 | 30,000 | 11,035 | 45,089 | 240,844 |
| 16 × 2 | old | 40 | 15,000 | 824 | 26,673 | 70,909 |
| 16 × 2 | old | 150 | 30,000 | 734 | 7,987 | 61,007 |
| 16 × 2, GOMAXPROCS=1 | new | 150 | 30,000 | 717 | 5,534 | |
| 64 × 1 | old | 40 | 30,000 | 473 | 4,139 | 3,036 |
| 4 × 8 | new | 40 | 3,000 | 149 | 299 | |
| 4 × 8 | old | 40 | 10,000 | 188 | 423 | 0 |
| 4 × 8 | old | 40 | 30,000 | 401 | 1,478 | 0 |
| 4 × 8 | old | 40 | 45,000 | 2,904 | 15,139 | 152,770 |
| 8 × 8 | new | 30 | 15,000 | 129 | 238 | |
| 8 × 8 | old | 40 | 30,000 | 173 | 352 | 0 |
| 8 × 8 | pre | 40 | 30,000 | 169 | 598 | |
| 8 × 8 (other machines) | off | 40 | 30,000 | 184 | 477 | |
| 8 × 8 | old | 40 | 60,000 | 275 | 763 | 0 |
| 8 × 8 | old | 40 | 100,000 | 447 | 5,743 | 24,676 |
| 16 × 8 | pre | 40 | 10,000 | 138 | 304 | |
| 16 × 8 | pre | 20 | 30,000 | 118 | 269 | |
| 16 × 8 | new | 20 | 40,000 | 125 | 242 | |
| 16 × 8 | old | 40 | 60,000 | 211 | 473 | 0 |
| 16 × 8 | pre | 40 | 60,000 | 167 | 340 | |
| 16 × 8 | old | 40 | 150,000 | 828 | 16,622 | 417,503 |
| 32 × 8 | new | 20 | 60,000 | 124 | 239 | |
| 32 × 8 | new | 20 | 90,000 | 146 | 257 | |
| 32 × 8 | new | 40 | 120,000 | 198 | 795 | 0 |
| 32 × 8 | pre | 40 | 150,000 | 504 | 14,311 | 244,428 |
| 32 × 8 | new | 40 | 150,000 | 202 | 406 | 0 |
| 32 × 8 | new | 40 | 200,000 | 818 | 14,107 | 383,478 |

All audits were clean but the first. Its 60 s drain timeout ended with 163 messages in flight, which counts as `no_outcome`; the one
that was looked up had executed since.

## Findings

- **Small machines pay per packet.** At 15,000/s, 16 × 2 cores were overloaded as at 30,000/s, and a longer block interval helped
  more than half the rate. At 30,000/s they spent 40% in the kernel and 5 to 20% stolen. The stretch of at most 110 ms is not enough there.
- **The stretch fed on itself.** The lag was taken after Apply, so a hub's longer blocks caused longer intervals on half-idle machines.
  Taking it before Apply gave 473 to 340 ms on 128 cores, and no gain on 64.
- **Challenge windows set the p99** when CPU is spare: 318 ms with a window against 188 ms without (16 × 8, pre, 20 ms).
- **The hub's event loop is not the limit**, although that was the guess. At 150,000/s it was 56% busy (Apply 21%, writes to peers
  17%, Admit 12%), and the hub's relayer used 0.15 cores. The leader's machine sent 127, 132 and 153 MB/s at 120,000, 150,000 and
  200,000/s; plain TCP reached 54 MB/s on one connection and 242 MB/s on six. In the bad run at 150,000/s that machine had 15% steal, and the
  standby took over the hub's links. Bandwidth is the likely limit, but that is not proven. Letting followers forward blocks to each
  other would divide it by up to six. Neither that nor spreading load over nearly equal paths is built.
- **Overload is amplified by retries.** Once a path is about 10 s late, sources resend: 5 to 20% of the messages in the overloaded runs.
- **`restart --rolling` refused on a loaded network.** With restarts 1.8 s apart on 64 × 1 cores at 30,000/s, most machines after the first 14
  reported healthy peers as not ready: a probe has 2 s, and the command gave up after 3 s. It now waits up to `--timeout` unless
  the peers refuse connections, and names each probe's error. One machine after the other, 63 of 64 then succeeded, in 1 to 10 s each; the
  test's own 20 s limit interrupted the other. That run differs in both the fix and the schedule. An interrupted restart can leave a process down until `up`.
- **Placement overrated hubs.** At 30,000/s a hub's follower used 0.16 to 0.21 cores, and another follower 0.03 to 0.08: a ratio of
  about 3, where placement assumed 8. On 64 × 1 cores, hub followers' machines were 60 to 84% idle, and those of relayers 0 to 25%. The hub factor
  went from 4 to 2, and the relayer's share from 0.25 to 0.5. The gain was not measured by itself.
- **Settlement has a long tail after faults.** The last messages settled 160 to 180 s after the load, through retry backoff and two windows.

## Rehearsal on 100 machines

157 ledgers, 953 processes, 150 ms blocks, 24,000/s, power loss of two machines, one of them for good.

1. 88 one-core servers and 12 one-core generators: no violation, but 11 audits were incomplete. Each shard reads every ledger's whole event log,
   which took 65 to 90% of its core, and they fell behind the busiest ledger's 16 MB log. `health` showed nothing stuck.
2. 100 one-core servers, two 8-core generators and 400 MB logs: clean, all 719,436 messages settled, p99 4.9 s.

## 1,000 machines

docs/scaling.md has the result (build 56c4eca). The generators had 8 cores because of the rehearsal. A destruction took 11 to 29 s to carry out, so four of the
six fell into the drain. Open questions:

- The p99 was 7 to 10 s for the messages of the first seconds, and 1-hop medians were 102 to 142 ms. In the drain, the median machine was 11% busy, and three
  relayers and two hub replicas 70 to 74%. One core for a relayer at 40 ms blocks is the suspect. The test network also delays the first packet
  to a peer at this size, and reported missing links on two machines. No profile was taken.
- A relayer has 368 sockets against 106. The probable cause is the settlement links, which join any two ledgers, and retries over other paths.

## Cost

| Cluster | Held | Core-hours |
|---|---|---|
| 17 machines, grown to 154 (436 cores), for everything but the last run | 48 min | 257 |
| 1,000 machines (1,028 cores) | 10 min to start, 7 min of use | 296 |
| Total | | 553 |
