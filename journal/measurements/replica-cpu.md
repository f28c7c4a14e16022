# A replica's CPU outside signatures

## Problem

At 30,000 messages/s, 9a6fbb7e took 586 µs per message, and the goal is 400. Replicas had 86% of the samples of one profile of the whole machine. Shares below are of the replicas.

| `Apply` | of which sends; decisions; settlements; sealing | Decoding in `Prepare` | S2 | Across all: SHA-256 | Allocator and collector | Maps |
|---|---|---|---|---|---|---|
| 31% | 7.2; 4.6; 3.4; 11.0 | 15% | 2.8% | 15% | 8% | 4.6% |

No line of `Apply` outside SHA-256 has more than 0.7%. The samples are on the first access to an object, so I removed dependent loads where I could not remove work.

## Method

`BenchmarkReplay` now packs eight blocks into an entry, appends it to the log, stores deltas, times the commits, and has random payloads. The builds replay one recording at the same time on
one CPU. Each cell lists such runs on different CPUs. Two builds with equal work differ by about 0.5% of the total, so the smaller rows are not proved by it.
Every replay below reached the recorded state digests. Since [forwarded covers](../decisions/forwarded-covers.md) a digest depends on how blocks form entries, so the benchmark now compares the ledgers' totals.

## Changes

Each row is against the commit before it, in percent of the replay's CPU, of which signatures are about two fifths.

| Change | Commit | Total | Part |
|---|---|---|---|
| Pad short SHA-256 inputs in place, and read the library's state (`internal/shorthash`). One inner node: 191 to 200 ns instead of 252 to 257 | af1c4714 | −1.3; −0.4; −0.8 | |
| Compress the log, and each kind of queue, only while that saves a fifth. [Reverted in part](#disk-bytes) | 65a09a91 | −2.1; −1.8; −2.0 | Storage −16; −18; −23 |
| A set that is one run of sequences has no bitmap | c767a181 | −1.9; −1.4 | `Apply` −5.1; −4.4 |
| Streams in an array; the results of sends in reused memory; no look-up of shares far from a limit, or of link rates if no link has one | 90179351 | −1.9; −2.5 | `Apply` −5.0; −4.6 |
| Recent names are shared strings; 64 sends per allocation; link keys in place. 30 objects per message instead of 42 | 3f7fb7d5 | +0.1; −0.7; −1.3; −1.9; −0.9 | |
| A queue holds its open chunk; new keys enter the tree in groups | 596babef | −1.1; +1.7; −0.5 | `Apply` −3.0; +0.6; −0.8 |
| The digest of a block's effects is XXH64 from rules version 4 on. Replicas compared only 8 bytes before, too. SHA-256 had 0.7% | c247dd35 | 0.0; −0.1; 0.0 | `Apply` −0.8; −0.6; −3.0 |
| A limit's first owner is outside its map | ad953b00 | −0.7; −0.6; −0.5 | `Apply` −1.8; −0.8; −3.2 |

The edits within a row were not separated. Only the XXH64 row changes a digest.

All eight on top of 9a6fbb7e, and 9a6fbb7e itself, then ran side by side on a busy machine: 8 ledgers each, 4,000 messages/s for 50 s, with clean audits.

| | 9a6fbb7e | With the changes |
|---|---|---|
| CPU of all processes under load, µs per message | 356; 389; 367 | 330; 360; 340 |
| Disk, bytes per message | 4,641; 4,697; 4,660 | 4,938; 4,972; 4,962 |

So the gain was 7.3 to 7.6%, **about a quarter of the distance to the goal**, and it cost 6% more disk bytes. Those are the repeated certificates and ancestry that S2 found between random payloads, at 1.3 ns per byte of the log.
The log is compressed again, which gives back about 2 of those points. The reference network was not run with these changes alone.

Four earlier pairs gave 8.4 to 9.9%. There the new binary was the linker's output and the old one a copy, and the former had 6 MB more of its file resident in each process. Copy both binaries before comparing them.

## Measured, and not kept

| Option | Replay's total, % | Code |
|---|---|---|
| Profile-guided optimization, with the replay's own profile. A build takes 5 minutes of CPU | −1.1; −1.2 | |
| Varints decoded without a loop, and a payload at the end of a record found without a search | 0.0; +0.1; −0.1 | `experiments/replica-cpu/varint-and-suffix.patch` |
| A batch sorted by keys, and a hop's record found without the map | −0.1; +1.1; +0.7 | `experiments/replica-cpu/sorted-keys.patch` |
| An entry's blocks applied directly after its `Prepare`, against applying them together but later | +0.4; +1.9; +2.3 | |

I expected the last one to gain from warm packets. Applying eight blocks together does make `Apply` 20% cheaper than applying them singly, but followers that do not sign group their blocks already.

## Not built

| Option | Most that it could gain | Why not |
|---|---|---|
| One record and one limit check per transaction and stream | About 2% after the rows above [estimated] | A transaction's sends are spread over many streams, so a run is short, and the first message of a run has the cache misses. Each message keeps its hashes, events and work accounting |
| Recycled queue chunks | 0.8 to 1.1% in the allocator | A caller may keep what `Read` returns, and every busy queue is read. A missed reference would silently change a stored message |
| Recycled frames | 0.5% with their page faults | An entry's frame is shared by Raft's log, the pipeline, the window of deltas and the decoded packets. The zeroing also loads the lines that the read then fills |
| A batch's descriptor over its payloads' hashes instead of their bytes | 1.3%, and about 6% at 1 KiB [calculated] | Admission and the agents would have to decode each body, which takes most of the gain at the reference sizes |

## Disk bytes

At full size, the shared disk (350 to 600 MB/s) limited the network before the CPU did: 11.6 KB per message on the reference flows, and 39 KB with a mean payload of 1 KiB under overload.
I counted the bytes of each log append and chunk on small networks, with an 8 MB history and a 15 s window. Each row is one run, in bytes per message.

| Load | Processes' total | Log | Copies of unsettled messages | Copies of batches | Events and digests |
|---|---|---|---|---|---|
| 14 ledgers, the reference sizes, 5,000/s | 5,371 | 3,787, compressed from 4,107 | 0 | 0 | 761 |
| 8 ledgers, 1 KiB, 3,000/s | 15,682 | 14,329 | 0 | 0 | 806 |
| 14 ledgers, `large-payloads`, 4,000/s | 24,557 | 20,717 | 1,431 | 0 | 963 |

The log is most of it, and has each payload once. The flows of `large-payloads` visit 21 to 24 replicas of the reference network, depending on the seed. At about 1.2 KB per visit, **the log alone needs
500 to 580 MB/s at 20,000 messages/s**. No change below alters that.

### Copies

My first conclusion was that copies are 4% and not worth the memory. But they come from the busiest source and from backlogs, so they grow when the disk is late already. One source with 6 s of finality
sent 3,500 messages/s of 1 KiB to 13 destinations for 36 s:

| | Processes' total | Copies of unsettled messages | Copies of batches | Largest RSS, MiB |
|---|---|---|---|---|
| Before | 20,359 | 3,188 | 732 | 230 |
| The queues that are not cold count their deltas together against the log that they pin | 19,628 | 3,234 | 0 | 243 |
| Also 64 MiB of short-lived records in memory instead of 16; a long-lived queue keeps the old bound | 16,830 | 409 | 0 | 240 |

Each queue was allowed a log of twice its own deltas. A ledger has dozens of queues that pin the same entries, so each one exceeded that, and its deltas were read and written again as copies.

With both, the `large-payloads` row above had 23,855 bytes, of which 918 were copies of unsettled messages. Probably those are on paths whose round trip exceeds 45 s, which are copied by design; I did not check.

I expected the memory to double in the RSS, and it did not show. Behind 192 MiB of large messages, the replicas had 260 to 325 MiB in three runs ([commit-memory.md](../decisions/commit-memory.md)).
Deltas without the records in memory were not built: a resend would read the uncached log on the event loop. Neither change was measured at full size or under overload.

### Compression

The threshold of a fifth saved 2% of the CPU and cost 6% of the disk bytes, so it is now 1/32. The reference sizes are compressed again. With 1 KiB of random payload S2 saves 0.1 to 0.3%, and only samples are compressed.

Could another compressor find more? These are the entries of one replica per ledger under `through-hubs` on 14 ledgers, 134 MB, timed on a busy machine:

| | S2 | S2 in 2 MiB frames | S2 "better" | Matches at content-defined anchors, one per 64 or 16 bytes | zstd, best |
|---|---|---|---|---|---|
| Saves, % | 9.9 | 10.1 | 10.7 | 8.1; 8.6 | 12.7 |
| ns per byte | 2.5 | 1.7 | 6.2 | 1.6; 4.0 | 233 |

S2 has three quarters of what there is. The anchors' code is `experiments/replica-cpu/compression`.
