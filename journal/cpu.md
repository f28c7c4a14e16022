# CPU and overhead at 30,000 messages/s

## Baseline

The repository's history before c8974f3 was lost, and the tree of that time was committed again in seven parts, up to e13b129. Journal entries that
cite a commit from before then (4367816, e73ee15, 05b64cc, 4c5364e, e4cc529, ca9b813, 3c92830, 56c4eca) cannot be checked out.

The tag `baseline` is therefore df89c70, the first surviving commit that runs `demo` and the reference network. **It already has every change on this
page.** At 30,000 messages/s for 40 s, with clean audits, its p99 overhead was 1,731, 1,473 and 740 ms, at 1,140, 1,025 and 1,029 µs per message.

The original baseline was 4367816, and was never timed alternately with a later version. Five commits before it, e73ee15 was the first to run the
reference flows: 5,000 messages/s for 60 s with a 15 s window, 299,905 executed, a clean audit,
p99 overhead 1,786 ms, and **21 cores**. At 30,000/s it executed 13,700/s. Both runs shared the machine with builds and tests.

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
| Transparent huge pages | 18.8 cores at 15,000/s on four machines, with no clear gain | no |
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

## Not tried

- Aligning the ledgers' block phases. A link's two directions need opposite phases, so it would fit one topology only.
- Sending each signature's x coordinate, which would save the square root, a third of the verification. The library cannot
  build a point from coordinates.
- Applying ahead of finality in groups, which would give `Apply` warm caches and take it off the latency path
  (`apply-at-finality.md`).
