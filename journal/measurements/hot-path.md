# CPU per message in Prepare and Apply

## Problem

In a profile of the whole machine at 30,000 messages/s, `Prepare` had 31% of the CPU, `Apply` 17% and admission 5%. The goal was 10 points of the
total, without a format change and without curve arithmetic of our own. **It was missed.** `Prepare`, `Apply` and their garbage collection became 8 to 10%
cheaper in a benchmark, which would be 4 to 5 points. Nothing here was measured on a running network.

## Method

`BenchmarkReplay` in `internal/gateway` replays three seconds of that load on one follower of each of 60 generated ledgers, with the file store. The followers
take turns by block, so their caches are cold; the ratio of `Prepare` to `Apply` is 63:37, against 64:36 in the profile. With `-recording`, every build replays the
same blocks and must reach the same state digests. The benchmark has no admission, and it overstates routing and the growth of queues, because every stream is new.

Its own timings varied by more than most of the changes. So the builds ran at the same time on one CPU, where the scheduler alternates them, under
`perf record -g`. The three figures of a cell are three such runs on three CPUs with different other load. Compare only within a row.

## Changes

Each row is against the commit before it. Times are µs per message in the part that the change affects; allocations are per message.

| Change | Part | Before | After | Bytes; allocations | Kept |
|---|---|---|---|---|---|
| Sum a batch's products with `math/big`, and reduce once per key. The library's scalars reduce in every operation, even in `Add` | Equation without point operations | 7.8; 7.3; 9.3 | 4.6; 4.1; 5.4 | +60; +1.0 | yes |
| Find cached and repeated signatures by `maphash`; SHA-256 only confirms a hit | Look-up | 2.5; 2.5; 3.0 | 1.3; 1.3; 1.6 | −350; 0 | yes |
| One exact slice of checks per result, never concatenated; reuse the hop's checkpoint digest | Decoding | 15.6; 15.3; 18.3 | 15.3; 14.5; 17.7 | −1,330; +0.4 | yes |
| Decode in pooled memory; size trees by their proofs; hash the body before decoding it; read a terminal packet's ID once | Decoding | 15.3; 14.5; 17.7 | 13.6; 13.3; 16.2 | −610; −2.5 | yes |
| Copy a hop's decoded proof if all of its packets stay together | Conversion to the wire form | 1.9; 2.0; 2.6 | 1.6; 1.7; 2.1 | +40; 0 | yes |
| Encode bundles into a reused buffer, and publish from the outbox's copy | `sealBlock` | 9.3; 9.2; 11.9 | 8.5; 8.7; 11.1 | −1,710; −0.8 | yes |
| Reuse the handler context, the send plan and a block's lists | Transactions in `Apply` | 25.0; 24.4; 33.2 | 23.5; 22.8; 31.0 | −980; −6.3 | yes |
| A write-through hash table for channels, producers and link states (b2aec3d) | Key-value store | 5.1; 5.8; 6.7 | 5.4; 5.9; 7.1 | +40; +1.2 | no |
| Hash the payloads of sends in `Prepare` | `Apply` | 37.8; 41.3; 49.1 | 37.6; 41.0; 48.8 | +50; 0 | yes, for latency: `Prepare` takes 0.3 to 0.8 more |
| Scan for acknowledgements only when one is due | `flushAcknowledgements` | 0.7; 0.9; 1.0 | 0.3; 0.3; 0.3 | not measured | yes |
| **All kept changes** | `Prepare`, `Apply` and GC marking | 96.7; 96.7; 102.5 | 87.6; 87.4; 94.7 | 19,480 to 14,650; 58.7 to 50.5 | |
| | `Apply` | 34.2; 34.6; 35.7 | 31.2; 30.3; 34.3 | | |

The third and the fourth row each have several edits that were not separated.

## What failed

- I expected the hash table to save a point. Probably it is as cold as the tree behind it, and the write that follows most reads still walks that tree.
- Integer sums gain nothing for one certificate, where each key has one signature: four signatures took 97; 122; 126 µs before and 99; 123; 128 after
  (`BenchmarkVerifyCertificate`). So the equation is no cheaper at admission or in attestors.
- A first weight of 1 gave 97; 119; 124 µs there. That is about 0.15 points, and was not kept.

## What is left

Point decompression and the library's multiscalar multiplication are now 64% of `Prepare`. The multiplication has a large fixed cost, so it depends on the group:
with 48 blocks per `Prepare` instead of 16 (`-group-size`) it took 12.2; 11.7; 12.3 µs per message instead of 16.3; 15.7; 16.2, and GC marking took 0.6 more.
A `maxGroupSpan` above one second would give that to the ledgers with a finality delay of 3 s or more. They receive 35% of the reference load, so I estimate
0.8 points. Each `Prepare` would hold a thread for longer; that latency was not measured.

These were judged from the library's source or from the profile, and not built:

- Splitting key weights with a precomputed multiple of 2^128. The library doubles 256 times, or sums every column's buckets, whatever the scalars' length.
- Another window. The library derives it from the number of terms.
- Sparse weights of full length with 128 bits of entropy, which need 13 additions instead of 16.5 in the largest window: about 0.8 points, and a new soundness argument.
- An index for `GetNextWake`, `serviceLanes`, `prune` or `getBatchDueTime`. They have 0.03, 0.22, 0.09 and 0.05% of the CPU.
