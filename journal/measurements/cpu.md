# CPU and overhead at 30,000 messages/s

## Baseline

The repository's history before c8974f3 was lost, and the tree of that time was committed again in seven parts, up to e13b129. Journal entries that
cite a commit from before then (4367816, e73ee15, 05b64cc, 4c5364e, e4cc529, ca9b813, 3c92830, 56c4eca) cannot be checked out.

The tag `baseline` is therefore df89c70, the first surviving commit that runs `demo` and the reference network. **It already has every change on this
page.** At 30,000 messages/s for 40 s, with clean audits, its p99 overhead was 1,731, 1,473 and 740 ms, at 1,140, 1,025 and 1,029 µs per message.

The original baseline was 4367816, and was never timed alternately with a later version. Five commits before it, e73ee15 was the first to run the
reference flows: 5,000 messages/s for 60 s with a 15 s window, 299,905 executed, a clean audit,
p99 overhead 1,786 ms, and **21 cores**. At 30,000/s it executed 13,700/s. Both runs shared the machine with builds and tests.

Alternating with 2b3419d on a second machine (30,000/s for 60 s, 20 s of warm-up, clean audits), `baseline` had a p99 of 5.5, 12.1 and 0.56 s at 1,021, 945 and 939 µs per message, and 2b3419d had
0.88, 16.3 and 21.1 s at 893, 914 and 962 µs. In the three worst runs that machine's disk fell from about 730 to 430 to 660 MB/s after 40 s, with 500 threads blocked on it. The series shows no gain in p99, and does not exclude a loss.

## The machine

32 virtual CPUs of an AMD EPYC in a Firecracker VM. One Ed25519 check takes 35 µs alone; with all CPUs busy the machine does one per
2.8 to 3.1 µs, which is the work of 12 to 13 unshared cores (one run, with other load). CPU time per unit of work therefore rises with
utilisation, and the host takes up to 10%. Comparisons of one run each, below, are good to about 10%.

## Where the CPU went

Cores at 20,000/s and a 60 ms block interval, from `perf record -a -g`, after the first four changes below:

| Signature checks | Decode and hash | Apply | State commits | Sockets and TLS | Scheduler | Rest, with the load generator | Total |
|---|---|---|---|---|---|---|---|
| 8.1 | 2.1 | 3.8 | 1.3 | 2.3 | 2.3 | 5.8 | 25.7 |

Apart from the signatures the profile is flat: no function of ours has more than 0.7%. A replica runs for under a millisecond at a
time among 383 other processes, so it always starts with cold caches. Most of the cost is per block and per certificate and not
per message: at a 40 ms interval, 3,000/s already took 15.7 cores.

## Changes

| Change | Effect | Kept |
|---|---|---|
| Timer slack of 1 ms, set by the launcher. The Go runtime's monitor thread sleeps for 20 µs at a time while a process works | At 3,000/s: 300,000 to 144,000 context switches/s, 20.5 to 17.4 cores | yes |
| `GOMAXPROCS=1` on top of that | 17.4 to 15.7 cores | no: a group's `Prepare` would hold the only processor for 10 ms at a time. That latency was not measured |
| Prepare up to a second of blocks at once, and share a term per key | 40 to 55% per signature from the batch size and 17 to 23% from the term (`signatures.md`) | yes |
| History and events in their own files, dropped from the page cache; followers that nobody waits for apply late; reused buffers | Made together and not separated. | yes |
| Transparent huge pages | 18.8 cores at 15,000/s on four machines, with no clear gain | later, see "Huge pages" |
| Client transactions every 20 ms instead of 10; no caching of large signature batches; claims every 60 ms instead of 120 | Not separated | yes |
| Threshold signatures | 0 to 6% (`signatures.md`) | no |

## The block interval

A message waits for one block on each of up to five ledgers, so without contention the four-hop p99 is about 3.9 intervals. But
contention is what a short interval buys. At 30,000/s for 40 s, alternately on an otherwise idle machine:

| Fixed interval | p50 overhead, ms | p99 without a window, ms | CPU, µs per message | Seconds that the host made the CPUs wait |
|---|---|---|---|---|
| 60 ms | 32,866; 325; 217 | unfinished; 2,290; 586 | 1,711; 973; 925 | 834; 345; 54 |
| 100 ms | 293; 265; 236 | 1,179; 511; 440 | 906; 824; 768 | 455; 86; 1 |

The host's load fell during the series, which favours the later run of each pair. The first run collapsed: the backlog made
sources retry 324,000 messages, which made the backlog worse. Two changes came from that. A source now waits up to 8 s longer
while its path still settles messages in order. And the leader stretches the interval when it is short of CPU, so one default suits
both an idle and a full machine.

The first signal for that was the time from finality to the **end** of `Apply`. That was wrong. A hub's `Apply` takes longer when its
blocks are larger, so the hubs ran at 90 to 150 ms while everything else stayed at 40, and p99 was 400 to 790 ms. With the time to the
**start** of `Apply`, hubs settle at about 53 ms and the others at 46, and p99 was 354 ms. (These p99 are of the messages sent in the
first seconds of a run, optimistic paths included.)

## What the tail is

Probes in the leaders, in ms at p50 / p90 / p99, in that last run:

| Stage | Hubs | Other ledgers |
|---|---|---|
| Finality to the start of `Apply` | 0 / 3 / 12 | 0 / 1 / 6 |
| `Apply`, elapsed | 2 / 7 / 19 | 0 / 1 / 4 |
| `Apply`, CPU | 2 / 3 / 4 | 0 / 0 / 1 |
| Finality to the certificate | 7 / 23 / 53 | 2 / 6 / 14 |
| Sender's finality to admission here, committee | 8 / 23 / 63 | 8 / 19 / 44 |

Commits and `Prepare` finish at least 100 ms before finality at p99, so the disk and the signature checks are off the latency path.
A slow `Apply` has the same CPU time as a fast one and no blocking calls: it waits in the kernel's run queue.

That suggested priorities. None helped beyond the noise, and each cost CPU. The second row was adopted later, for overload (`overload.md`):

| Variant | p99, ms | CPU, µs per message |
|---|---|---|
| None | 354 | 907 |
| One scheduling group, ordinary replicas at nice 8 | 700 (first run on a cold machine); 367 | 1,083; 946 |
| The same, and `Prepare` and disk jobs on `SCHED_BATCH` threads | 440; 350 | 999; 993 |
| The same without those threads, and a 0.7 ms time slice for hubs and agents | 340 | 970 |

## Steady state

A 40 s run mostly measures the start. The processes touch 40 GB for the first time, which took 10% of all CPU time in this virtual machine and stalls whatever
is queued behind it. In one run, p99 was 330 to 420 ms for the first 18 s and 181 to 198 ms from 24 s on.

The figures below therefore come from 12 s windows of a running network at 30,000/s, with settings switched in the running processes where possible. "4-hop" is p50 / p99 in ms
of the overhead from the source's block to the destination's, which omits about 50 ms at the two ends. The host's load varied between networks, so compare only within a row.

| Change | Without | With | Kept |
|---|---|---|---|
| Ordinary replicas at nice 8 | 4-hop 367 / 914 | 238 / 590 | yes |
| Ordinary replicas pinned to groups of four CPUs | 238 / 590 | 274 / 894 | no |
| `GOMAXPROCS` 1; 4 for all but the hubs' replicas | 238 / 590, 24.8 cores | 267 / 870, 22.8 cores; 712 / 1,822, 26.1 cores | no |
| `GOMAXPROCS=1` for attestors and relayers | Agents 2.9 and 3.0 cores | 2.5 and 2.2 cores | yes, 2 for a hub's relayer |
| Every follower signs, and the fastest majority counts | 148 / 259; 138 / 263 | 147 / 270; 136 / 238, and 0.7 to 1.1 cores more | no |
| No heap ballast | | 8% more CPU per replica | no |
| Profile-guided optimization | | 9 and 11% **more** CPU per replica. I expected 5% less, and did not find the cause | no |
| Workers kept for offloaded jobs; replication at most every 480 ms instead of 240; fewer acknowledgements on paths with a window | | Not measured separately | yes |

The ballast and the optimization were compared within one network: a hash of its name gave each follower one variant, and a regression removed the effects of its ledger and of signing.

The largest gain was not in the CPU profile at all: the disk was saturated by copying history (`overload.md`).

## Huge pages

Collapsing the heaps of a running network into huge pages took the ordinary replicas from 16.5 and 16.6 cores to 15.2 and 15.4, and the 4-hop overhead from 130 / 226 and 129 / 231 to
121 / 221 and 114 / 212. On a busier host it went from 236 / 505 and 224 / 612 to 148 / 259 and 138 / 263. Neither order was reversed, so the host may explain a part. With huge pages
in half of the processes, that half used only 2% less than the other; the rest of the gain would be the shared caches' relief from page tables.

The Go runtime discards `MADV_HUGEPAGE` when it maps more heap, so a process maps its heap first. The scavenger later splits about 60 huge pages per second across the network.

My first repair for that **made things worse than no huge pages**: 4-hop 220 / 405 to 257 / 630. It called `MADV_COLLAPSE` for each 2 MiB every 15 s. As far as I know each call drains every CPU's
page lists, even if it changes nothing. One call per run of dense pages, every two minutes, gave 118 / 204. On a second machine, alternating 80 s runs had a p99 of 4.2, 2.3 and 13.2 s without
huge pages and 5.7, 12.8 and 19.7 s with that first repair.

A ballast in one allocation was resident in some processes, because the runtime clears all of an allocation that starts in used pages. It is now made of 1 MiB blocks.

## Early blocks

The p99 of a sum of five waits comes from the messages that wait long on several ledgers. A leader can see that: a packet's receipts show its overhead so far. So it closes a block early for
a batch with a message that is behind a budget.

| Interval, ms | Budget, ms | 4-hop p50 / p90 / p99 | Cores | Median interval of hubs; of others, ms |
|---|---|---|---|---|
| 40 | None | 118 / 159 / 204 | 21.5 | 45; 45 |
| 32 | None | 104 / 143 / 190 | 22.8 | 36; 39 |
| 40 | 150 | 112 / 151 / 194 | 23.1 | 24; 46 |
| 40 | 120 | 99 / 137 / 188 | 23.4 | 21; 40 |
| 48 | 120 | 95 / 122 / 163 | 23.0 | 20; 43 |

These are single windows, and the gain over a plain shorter interval is small; the last row is the best and needs repeating. I chose 145 ms at the default interval, between the targets for p99 and CPU.
Unlike a shorter interval, early blocks stop when a leader is short of CPU: on a saturated machine they changed nothing beyond the noise. A hub's batches to 50 links make its early blocks the expensive ones.

## The sustained run did not improve

With all of the above, 25 minutes with the real window had a p99 of 446 ms at 917 µs per message, against 440 ms and 910 µs before. I had expected about 200 ms. The largest RSS fell from 545 to 380 MiB.

I tuned with a 15 s window on a quiet host. In the sustained run the machine went from 18 to 21 busy cores in the first five minutes, at a constant load, and to 25 once windows matured. The share of signature checks rose from 21 to 27%,
which suggests that other tenants used the cores' second threads. A full backlog adds Pebble compactions (2.7% of the CPU), reads of claims (1.5%) and about 1,000 disk reads per second. Outbox reads run on the leader's event loop,
64 batches at a time. `scheduling.md`, `storage.md` and `hot-path.md` continue from here.

## Not tried

- Aligning the ledgers' block phases. A link's two directions need opposite phases, so it would fit one topology only.
- Sending each signature's x coordinate, which would save the square root, a third of the verification. The library cannot
  build a point from coordinates.
- Applying ahead of finality in groups, which would give `Apply` warm caches and take it off the latency path
  (`apply-at-finality.md`).
