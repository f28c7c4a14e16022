Commit e47890b has the code of this file's later additions. That code is not in the product.

# Overload on one machine

## Problem

At 30,000 messages/s a 32-core machine has 15 to 30% of idle time. Anything that used it up (a hub outage, a second load, a busy host)
gave tens of seconds of overhead to every message, one-hop messages included, while the machine still showed idle time.
Runs are of `scripts/scenarios.sh` or a close variant, one each unless several values are given, on shared hosts.

## Refusing sends

A leader refuses clients when its blocks are applied or committed more than 1 s late. The second condition is for slow disks, where late
blocks never reach the pipeline. The Go producer buffers and resends after such a refusal, which hides a short overload;
`RefuseWhenOverloaded` passes it to an open-loop sender.

The signal is local. A source does not know that a hub is late, so at 70,000/s the refusals began only after about 20 s, and sources
had resent 300,000 messages by the end.

## The load generator

One-hop messages were as late as four-hop ones, with almost no retries, and the generator used 0.8 cores. Its 60 event readers took one
mutex per block, and each handover needed the kernel to schedule a thread. It fell up to 16 MB behind a hub's log, and counted that as overhead.
Now the readers only timestamp and queue their records.

My first guess was the generator's priority. At nice −20 its scheduling lag fell from 35 to 434 ms to 2 to 6 ms at p99, but the overhead's p99 on a quiet
host was 404, 561, 601 and 728 ms, against 342 ms without it. `GOMAXPROCS=4` made no clear difference.

## Disk writes

MB/s written by all replicas at 30,000/s, from counters in the storage layer:

| Raft log | Outboxes | Moved chunks | History | Unsettled messages | Events | Zero-filled segments | Inboxes | Pebble |
|---|---|---|---|---|---|---|---|---|
| 216 | 148 | 138 | 93 | 40 | 31 | 30 | 22 | 8 |

The disk saturated at 1.7 GB/s under a stream of 128 KiB payloads. Most moved chunks are released seconds later, so in 9e80181 a commit started its own
file and left it alone for 25 s. By itself that took the writes from 30.4 to 32.2 KB per message down to 28.2 to 29.3 KB, and from 39.3 to 35.4 KB in a hub
outage. It did not change the overhead on that machine.

**I reverted it.** On a second machine, p99 at 30,000/s was 8,659, 2,052 and 4,915 ms with it, alternating with 1,731, 1,473 and 740 ms for `baseline`. In the
next series it was 1,479, 290 and 642 ms without it, alternating with 4,190 and 3,039 ms with it but without the priorities below. I did not find the mechanism.
A later `reads` run on the first machine, without it, had a p99 of 9.2 s (the host's load was not recorded), so it is not the only cause of such tails.
Most runs below and most scenarios in `earlier-results.md`, and its sustained run, had it. The second machine's results should be measured again.

## The hubs' share of the CPU

`up` gave each process a session, and Linux gives each session one share of the CPU. A hub's replica has eight threads and several times
the work of another. With 20% of the machine idle, a hub leader's threads ran for 0.4 to 0.5 s per second and waited in the run queue for 1.1 to 1.4 s.

Overhead in seconds for a 30 s outage of `hub-a`:

| Generator | Scheduling | p50, all | p99, affected | p99, unaffected |
|---|---|---|---|---|
| Mutex | A session each | 3.7; 5.4; 9.4; 26; 27 | 64; 70; 70; 78; 82 | 7; 14; 45; 38; 39 |
| Mutex | A session each, those of ordinary replicas at nice 10 | 6.7; 7.6 | 64; 68 | 45; 28 |
| Mutex | One session, ordinary replicas at nice 8 | 4.0; 4.2 | 64; 64 | 40; 38 |
| Mutex | A session each, hubs and the generator at nice −15 (needs root) | 2.1 | 43 | 3.0 |
| Queue | A session each | 3.9 | 71 | 25 |
| Queue | **One session, ordinary replicas at nice 8** | 0.44; 7.4 | 39; 61 | 1.3; 47 |

Neither change helped alone. Together they helped on the first machine and not on the second, so the evidence is thin. Without a fault they are within the noise, as in `cpu.md`: p99 was 252, 292, 312, 353 and
626 ms with them, and 351, 395, 284, 300 and 484 ms without, alternately. They cost up to 6% of CPU.

A sustained run without them decided it. After 15 minutes with a p50 of 137 to 289 ms, the host took 9 to 13% of the CPU for 90 s. The hubs fell behind,
sources resent 577,000 messages, p50 reached 56 s, and it was still 27 s when I ended the run five minutes later. The run with them had no retry, but its host
took at most 9%. Tests ran on 10 of its CPUs during its drain.

The priorities apply only to a host with more than 128 processes. On a smaller one, a session each protects the replicas from a build in the same terminal.

## History was copied again and again

`iostat` during a hub outage showed the disk 99% busy, with 897 MB/s of writes and **105 MB/s of reads**, and log syncs took 20 to 500 ms. History and events shared 32 MiB files
but had quotas of 8 and 16 MB, so those files were mostly garbage, and commits kept moving their live chunks. They had been dropped from the page cache, so each move read the disk.

Each cold queue now has its own files, which end at a quarter of its size, and the garbage limit includes the commit's own size. At 30,000/s without a fault the disk then wrote 639 MB/s and read 3, and
the median log sync of an ordinary leader took 3 to 8 ms instead of 15 to 19. The two parts were not separated.

## The collapse after a hub outage

During the outage the network was healthy. It collapsed when the hub returned: every relayer delivered its backlog at once, the hub applied blocks 5 s late, more lanes timed out, and
throughput fell to 20,000/s with no idle CPU. The profile was as flat as ever, so the cause was too much work, much of it duplicates. Two changes bound it:

- **Relayers pace a backlog** at 2.25 times the speed at which it was made, the least that drains 30 s in about 25 s. The price is that a long outage drains no faster on an idle machine.
  Pacing by refusals at the receiver was not built: each refusal makes the relayer repeat up to 128 batches, and the hub is not the only ledger that saturates. A standby mistakes a paced link for a
  slow primary and takes over about every 5 s, so a 90 s backlog drained in 34 s instead of 40.
- **The retry budget** was 2,000/s with a burst of 8,000 per ledger, and every settled message refilled it: 480,000 duplicates at once across the network. It is now 250/s with a burst of 1,000, and only a message that a resend
  settled adds to it.

| Code | p50, all, s | p99, affected, s | p99, unaffected, s | Retries |
|---|---|---|---|---|
| Before | 2.8; 2.2 | 60; 45 | 5.9; 2.2 | 518,254 in the first |
| With these, the cold files, huge pages and early blocks | 0.55 | 33 | 0.90 | 277,624 |

The changes were not separated in this scenario. The same code took `busy-source` from 3.5 to 16 s down to 279 ms, `large-payloads` from 12 to 21 s down to 921 ms, and `four-hops` from 11 to 23 s down to 299 ms, all
without a retry. I had blamed those on unfair links. They were a saturated disk and CPU.

### Quiet links

The pacing allowed every link 128 KiB/s, which over a hub's 50 links is about 20,000 messages/s. With 32 KiB/s and the changes of `scheduling.md`, the unaffected p99 was 398 ms; the two were not separated.
A speed of 2.05 with 16 KiB/s gave 391 ms, so I kept 2.25. The machine has 1 to 2 idle cores for the 25 s of the catch-up, with the usual flat profile. Detours have already delivered much of the backlog
(266,000 retries), and a destination verifies the late originals before it finds that they are repeats.

## Not tried

- A signal from a late hub to its sources, to refuse sends. `congestion.md` has it now.
- Fair queueing between sources within a link, which is FIFO.
- Writing a batch once. Its bytes are in the sender's outbox and in the receiver's log.
