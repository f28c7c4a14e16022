The figures of this file's later additions are of commit e47890b. That code is in the product; [storage-port.md](storage-port.md) has the port.

# Storage: recycled log segments, and queue records outside the LSM tree

All numbers come from one shared 32-core VM with ext4, with other work running. Differences under about 10% are noise.
`disk-writes.md` later removed the zero fill and the copies, and `storage-libraries.md` has the comparison with libraries.

## The log's sync

334 replicas sync about 8,000 times a second on one disk. I ran 300 writers (threads of one process, one file each) that each wrote
and synced 4,000 bytes every 37.5 ms, for 2 s per mode, in two alternating rounds. The load average was about 43.

| Mode | Syncs/s | p50 ms | p99 ms | Kernel us per sync |
|---|---|---|---|---|
| Append, fdatasync | 4,529 / 6,657 | 52 / 27 | 179 / 125 | 1,263 / 853 |
| fallocate, fdatasync | 7,544 / 7,997 | 18 / 3.1 | 82 / 21 | 601 / 388 |
| **Pre-written, fdatasync** | 7,903 / 7,990 | 3.4 / 1.8 | 60 / 15 | 455 / 327 |
| Pre-written, O_DSYNC | 7,990 / 7,993 | 3.5 / 1.1 | 39 / 4.5 | 429 / 285 |
| Pre-written, O_DIRECT, fdatasync | 7,992 / 7,997 | 3.2 / 1.3 | 26 / 16 | 375 / 272 |
| Pre-written, O_DIRECT, O_DSYNC | 7,992 / 7,991 | 2.7 / 1.2 | 21 / 6.4 | 372 / 250 |

Appending cannot reach the rate. I chose pre-written segments with fdatasync. O_DIRECT saved about 80 us per sync, but entries are
read back for up to 12 s, so it needs our own cache. O_DSYNC would sync the appends that need no sync, or need a second descriptor.
The two are the next thing to try: up to 0.6 of a core at 8,000 syncs/s. The modes ran in the table's order while the machine got
quieter, which favours the lower rows. Even so, the syncs alone cost 2.6 to 3.6 cores, so fewer syncs would gain more.

Segments keep their file name and carry their sequence in the header, so reuse needs no rename and no directory sync. A record
states how much of the segment was synced before it; without that, a flipped bit in an acknowledged entry would look like a torn
tail and silently drop it.

## Queues

Records go to append-only data files in chunks of 16 KiB, and Pebble holds only the chunk index, with the record lengths, so
`Release` and `Size` never read records. I did not build or measure the alternatives (records as Pebble values, or Pebble's value
separation): both tie the reclaiming of space to compactions.

The test for the table: 3 million steps with GOMAXPROCS=4. A step appends 1,500 bytes to one of 2,000 skewed queues, reads and releases the
record from 100,000 steps before, and appends 200 bytes to a history of 256 MiB. One queue is never released. A commit runs at
16 MiB dirty. In all, 5.1 GB is appended and about 420 MB is live. It is a bad case: every record reaches the disk, and no
reads are batched. One run each unless two values are given; each row includes the ones above it.

| Change | CPU us per step | Data files MiB | Bytes written / appended | Peak RSS MiB |
|---|---|---|---|---|
| First version: garbage up to the live size, moved chunks mixed with new ones | 20.7, 19.5 | 795 | 1.28 | 104 |
| Moved chunks in their own files, garbage up to half the live size | 19.4 | 594 | 1.15 | 100 |
| No compression in Pebble | 19.5 | 594 | 1.21 | 103 |
| Index entries cached when written, in their own cache (commit e4cc529) | 18.6, 17.9 | 594 | 1.21 | 115 |
| **Compression on again** | 17.9 | 594 | 1.15 | 114 |

Disk use was level from the second quarter of the first version's run. I expected much more from the index cache, because seeks were 17%
of the first profile; they fell to 4%, but the total fell by under 10%. Turning compression off gained nothing. What remains is spread
out: system calls 25%, garbage collection 16%, Pebble's flushes and compactions 13%.

`go test -bench . ./internal/storage`, on the first version, with tests running beside it:

| Operation | Result |
|---|---|
| Synced log append, 4 KiB; 1 MiB | 0.40 ms; 1.7 ms |
| Queue append and release, 100 B; 1,500 B; 2 MiB | 110 ns; 970 ns; 300 us |
| Append, commit, read and release of 1,500 B, 20 queues; 2,000 queues | 5.4 us; 7.0 us |
| Read in a backlog of 3.5 million records (page cache warm), random; sequential | 27 us; 0.32 us |
| Open with that backlog and an empty log | 6 ms |
| Snapshot of it, streamed into another directory | 217 MB/s |

`Format` took 2 ms and the first `Open` 15 ms. An idle disk used 544 KiB, 0.5 ms of CPU in 10 s and about 2 MiB of RSS. A small commit
cost 3.7 ms of CPU, so an idle replica should not commit on a timer when nothing changed.

Short cold queues were copied repeatedly until each got its own files (`overload.md`).

## The real challenge window

With 5 million messages waiting, the tail was much worse than with a 15 s window (`cpu.md`). This kernel evicts cold pages within minutes,
so the event loop read them from the disk.

### Proposers scanned whole outboxes

I first took the outbox reads for the relayers'. Then the logs of a real-window run showed a standby proposer taking over about 130 times a minute,
from the moment that the first windows ended. After 16 minutes one rollup's replica had read 7.8 GB, and each of its peers 0.25 GB.

A proposer checks periodically that the receiver's next batch is claimed, but asked for the claim one tick after it had learned the batch. On a receiver with
short finality the batch was delivered by then. The leader's speculative overlay combines an older link record with the final state, in which the claim is deleted, so it answered
"missing" instead of "passed". The proposer then read the whole outbox on the sender's event loop, and looked up each claim on the receiver's.

It now scans only if the receiver still waits for that batch after the answer. In a simulated 40 s with a 12 s window, the pages of scans fell from 9 to 0. The overlay's
answer is unchanged: rebuilding it for each query would execute every pending claim again.

### Storage

`BenchmarkChallengeWindow` simulates 50 minutes of an ordinary replica with three optimistic links, and evicts the page cache every minute. One run per row, on four
busy cores. Each row includes those above it, except the ones in parentheses.

| Change | CPU s | Written MB | Read MB | Read on the loop, MB | Disk MB at 25; 43; 50 min |
|---|---|---|---|---|---|
| Start, with the cache of pairs | 45.8 | 5,274 | 2,508 | 879 | 219; 233; 219 |
| Prefetching | 44.5 | 5,271 | 2,526 | 121 | 213; 231; 224 |
| A commit every 20 s instead of 10 | 29.8 | 3,123 | 2,645 | 144 | 211; 229; 211 |
| Files by lifetime, idle files collected, index entries read ahead by the commit | 23.6 | 2,672 | 1,119 | 104 | 204; 202; 208 |
| (`L0CompactionThreshold` 24 instead of 8) | 22.9 | 2,660 | 1,135 | 106 | 202; 202; 206 |
| (No compression) | 23.2 | 2,779 | 1,170 | 104 | 204; 204; 209 |
| (`LBaseMaxBytes` 64 MiB instead of 8) | 25.1 | 2,671 | 1,139 | 106 | 203; 201; 205 |
| **No compactions for tombstone density** | 16.7 | 2,238 | 1,126 | 105 | 205; 202; 208 |
| (`L0CompactionThreshold` 16; 32) | 15.5; 15.3 | 2,155; 2,116 | 1,057; 1,025 | 105 | |

The threshold had no effect at first, which led to the cause: each flush is dense in tombstones and spans all keys, so Pebble compacted after every one. Without that rule
compactions took 2.2 s instead of 7.4. Higher thresholds then moved work onto the loop (`Get` 1.7, 2.2 and 3.1 s), so I kept 8.

The reads that remain on the loop follow each eviction by seconds. They fit the last commit's short-lived records, which are not prefetched. The benchmark does not cover the
queue of batch timestamps, with which a follower reads no batch at all.

Two ledgers with one optimistic link and a 7-minute window ran side by side at 1,500 messages/s for 18 minutes, before and after the storage changes. Neither had the proposers' fix, and the
builds differed in a few other commits. Both audits were clean.

| | Written GB | Read MB | Replica CPU s | Disk MiB at 18 min | Largest RSS MiB | Overhead p99 ms |
|---|---|---|---|---|---|---|
| Before | 13.6 | 344 | 341 | 3,250 | 148 | 217 |
| After | 10.6 | 76 | 315 | 2,800 | 161 | 216 |

So the tail did not change at this size.

### The log

An append that ends inside an evicted page of a reused segment reads that page first. Padding it with zeros took the reads of `BenchmarkColdLog` from 3,994 to 40 bytes per append.
In the same run I kept spare segments for a decaying peak, expecting fewer zero-filled ones. The writes did not fall (113 and 116 KB per 100 KB append), so I removed that.

The 20 s commit interval costs log space: the reference network's logs took 8.1 to 9.6 GiB, against 6.3 GiB in an earlier, shorter run. The busiest ledgers reach 16 MiB of changes first and gain nothing
from it. A higher `CommitBytes` was not tried; it costs memory and makes larger bursts of writes.

### Why the disk still grew after 25 minutes

From the code, every queue is bounded. A message that crosses two optimistic links stays unsettled for 40 minutes, a link's arrivals take at least 22 minutes to reach their
limit, and quiet ledgers fill their event quota slowly. The benchmark has the first two and is level. The reference network needs a run of about 45 minutes to show it, which I did not make.

## What Pebble needed

- Its compaction scheduler wakes every 100 ms. The constructor without the timer has "ForTest" in its name, but is correct for a
  fixed concurrency limit. `serialScheduler` has since replaced it.
- On a write error it retries a flush forever, calls `Fatalf` for its manifest, and panics for a directory sync. The test that
  fills the disk at every write found the panic. My first fix blocked the goroutine in `Fatalf`, which holds the database's mutex, so
  closing an iterator hung. Now the goroutine blocks inside the failed file call, where the mutex is free, and the commit returns the error.
- The power-loss test hung in a few percent of its runs. The cause was in the test file system: `MemFS.Lock` takes a read lock twice and deadlocks with
  `CrashClone`. The test now serializes the two.
