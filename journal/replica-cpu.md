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
Every replay below reached the recorded state digests. Since [forwarded covers](forwarded-covers.md) a digest depends on how blocks form entries, so the benchmark now compares the ledgers' totals.

## Changes

Each row is against the commit before it, in percent of the replay's CPU, of which signatures are about two fifths.

| Change | Commit | Total | Part |
|---|---|---|---|
| Pad short SHA-256 inputs in place, and read the library's state (`internal/shorthash`). One inner node: 191 to 200 ns instead of 252 to 257 | af1c4714 | −1.3; −0.4; −0.8 | |
| Compress the log, and each kind of queue, only while that saves a fifth | 65a09a91 | −2.1; −1.8; −2.0 | Storage −16; −18; −23 |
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

So the gain is 7.3 to 7.6%, **about a quarter of the distance to the goal**, and it costs 6% more disk bytes. Those are the repeated certificates and ancestry that S2 found between random payloads, at 1.3 ns per byte of the log.
Payloads that compress are still compressed. The reference network was not run with these changes alone.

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

## Disk bytes at 1 KiB

A mean payload of 1 KiB at 20,000/s saturated the shared disk. I expected copies of the payloads, and counted the bytes of each log append and chunk on 8 ledgers with 1,024-byte payloads, an 8 MB history and a 15 s window.

| Bytes per message | Process total | Log | Copies of unsettled messages | Copies of batches | Events, outcomes and digests | Deltas |
|---|---|---|---|---|---|---|
| All flows, 3,000/s for 70 s | 15,682 | 14,329 | 0 | 0 | 830 | 178 |
| One source with 6 s of finality, 4,000/s for 50 s | 15,620 | 11,496 | 2,274 | 326 | 739 | 350 |

**A replica writes a payload once, into its log.** The exception is a source whose unsettled messages exceed the 16 MiB that stay in memory as deltas. It wrote about half of them again.
In the generated workloads only the two busiest sources are that large, which I calculate at 4% of the bytes. The reference network's 20 visits need about 500 MB/s for the log alone at that load. On one disk, the remedy is to refuse what it cannot write.

| Option for those 4% | Objection |
|---|---|
| Deltas without the records in memory | Each settlement then reads the payload from the log, so the disk moves the same bytes |
| 64 MiB in memory | Up to 96 MiB more for a replica that is at 405 of its 512 MiB behind large messages ([commit-memory.md](commit-memory.md)) |
