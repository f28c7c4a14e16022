# Runs on many machines

multi-machine-results.md has the method. Every figure is one run, and the code changed between runs, so none of the comparisons meets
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
  other would divide it by up to six. That is not built. path-spreading.md has later runs on other machines, up to 300,000/s.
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

multi-machine-results.md has the result (build 56c4eca). The generators had 8 cores because of the rehearsal. A destruction took 11 to 29 s to carry out, so four of the
six fell into the drain. An open question:

- The p99 was 7 to 10 s for the messages of the first seconds, and 1-hop medians were 102 to 142 ms. In the drain, the median machine was 11% busy, and three
  relayers and two hub replicas 70 to 74%. One core for a relayer at 40 ms blocks is the suspect. The test network also delays the first packet
  to a peer at this size, and reported missing links on two machines. No profile was taken.

## Sockets

In that run a relayer had 368 sockets, against 106 with 60 ledgers. The guess was settlement links and retries, and it was wrong: an unloaded
network had 323. Agents start before the first elections, so their search for a leader reached every replica, and the transport kept idle
connections for 5 to 10 minutes. Medians 20 s after `up` on 4 × 8 cores, with the maximum in parentheses:

| Ledgers | Build | Relayer | Watcher | Proposer | Hub replica | All processes together |
|---|---|---|---|---|---|---|
| 60 | ee2ba00 | 176 (233) | 134 | 94 | 17 (28) | 8,386 |
| 60 | 0eba767, which closes followers' connections | 48 (58) | 49 | 38 | 8 (28) | 4,199 |
| 163 | ee2ba00 | 323 (552) | 137 | 88 | 39 (56) | 30,926 |
| 163 | 0eba767 | 64 (106) | 51 | 31 | 8 (57) | 11,849 |

- 0eba767 closed them as soon as the leader was found. An overloaded ledger changes leaders every few seconds, and each search then paid for new
  handshakes, so 5c500a5 waits for 15 s. Sockets were not counted again on real machines; the test in `internal/agents` covers it.
- A shorter idle timeout was not tried: it would also close the connections to quiet leaders, and put a handshake into their next delivery.
- The remaining growth is the end of overlap among the neighbors of a relayer's twelve ledgers. Calculated from generated registries, the median relayer has at most
  77, 122, 161, 176 and 182 leaders and signers with 60, 163, 500, 1,000 and 2,000 ledgers.

## 32 cores within 250 ms

4 × 8 cores, build 0eba767, 25 ms blocks, 40 s each on one network, in this order. Audits were clean.

| Rate | p50 | p99 | Idle |
|---|---|---|---|
| 2,000 | 108 | 207 | 35 to 50% |
| 5,000 | 144 | 338 | 20 to 31% |
| 3,000 | 120 | 298 | 34 to 41% |

More than half of the CPU is busy at 2,000/s, so the cost is in the blocks and not in the messages.

## Faults on 16 × 2 cores at 30,000/s

Three runs on the same machines, whose clocks started within 21 ms of each other. Every audit was clean and every saved message executed and settled.

| Run | Build and settings | Load | Fault | Saved of sent | p50 | p99 | Retries | Drain |
|---|---|---|---|---|---|---|---|---|
| 1 | bb13449, 300 ms blocks, data on a loop device | 300 s | The machine of `hub-a`'s leader destroyed at about 60 s, replaced at 103 s | 8,919,837 of 9,000,786 | 11,788 | Infinite | 2,842,653 | 186 s |
| 2 | 5c500a5, 400 ms blocks, `GOMAXPROCS=1`, data on the root disk | 240 s | The same at about 65 s and 102 s | All 7,200,755 | 1,459 | 31,031 | 623,699 | 171 s |
| 3 | As run 2 | 420 s | `restart --rolling` on one machine after the other, from 41 s to 339 s | All 12,602,391 | 1,189 | 6,083 | 176,519 | 100 s |

- **Run 1 collapsed.** Three machines were 0 to 2% idle before the fault, with 12 to 14% stolen, and the backlog was growing already. `hub-a` was in term 10 after
  140 s and restarted its snapshots with each leader; a profile of `edge-20` showed table writes and lookups for ordered messages. 63,637 sends were refused as
  `overloaded`. 83,810 ended without an answer, of which 66,498 had been saved.
- **Run 2** changed four things at once, so their gains are not separated. The loss of the machine cost little: the p99 of sampled seconds stayed between 2.3 and 3.4 s. After the
  replacement, the messages in flight grew from 380,000 to 637,000 in 130 s. One machine, which led seven ledgers at the end, `core-10` among them, was 3% idle, while
  the new one was 46% idle. Nothing moves leadership away from a saturated machine; that is the next thing to try.
- **Run 3** kept 380,000 to 420,000 messages in flight. Fourteen machines took 5 to 23 s each, one up to 53 s and one 98 s. There, a replica of `hub-b` took about 35 s to become current;
  the rest is unexplained. Afterwards the p99 was 2.1 to 2.5 s.
- Receivers logged many `window_open` refusals, 1,140 on `hub-a` in 340 s. Those that were read came 1 to 22 ms early, probably from relayers whose clocks were ahead.

## Cost

| Cluster | Held | Core-hours |
|---|---|---|
| 17 machines, grown to 154 (436 cores), for the sizing table, the first fault runs and the rehearsal | 48 min | 257 |
| 1,000 machines (1,028 cores) | 10 min to start, 7 min of use | 296 |
| 4 × 8 cores and a generator | 10 min | 6 |
| 32 × 8 cores and four generators | 20 min | 95 |
| 16 × 2 cores and a generator | 26 min | 18 |
| Total | | 672 |
