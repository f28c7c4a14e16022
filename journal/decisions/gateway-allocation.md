# Allocation and idle work in the gateway

## Problem

On the reference network the replicas used 11 to 15% more CPU than those of e47890b, and the goal is 20% less. The plan was an arena per log entry (40 µs
of 510 per message) and the application of sends, decisions and settlements by runs (35 µs). **Those gains were not reached.** All changes below
save about 3 to 4% of the replicas' CPU on a small network. None changes a digest.

## The profile

The 335 replicas of the reference network at 10,000 messages/s, on a machine with other load: signatures 22%, `Apply` 28%, decoding 9%. Across those, the
allocator and the collector have 13%, and SHA-256 6%. In `Apply`, no function of ours has more than 0.5% by itself. The samples are on first accesses to an object,
so I take the cost to be cache misses: a replica runs for a short time among hundreds. The machine has no counters that could confirm it.

At 30,000/s that machine saturated, and the timeouts' path searches took another 12.5%.

## Method

Networks of 8 ledgers and 34 replicas ran side by side at 3,000 messages/s for 40 s, one per build, with the order of their ports changed between runs. "Replicas" is their
threads' run time in 25 s, and "All" is the benchmark's CPU per message. Two runs of one pair differ by up to 3 points, so only the means say anything. Bytes and objects are per
message in `BenchmarkReplay`, which has one follower per ledger. Nothing was timed on the reference network.

## Changes

Each row is against the one above it.

| Change | Bytes; objects | Replicas, % | All, % |
|---|---|---|---|
| Path searches and the registry's look-ups by ID use arrays. `BenchmarkFindAlternate`: 9 to 17 µs instead of 74 to 77 | 13,100; 61.2 after it | no searches there | |
| A block's attempts live in reused memory; a block visits no idle inbound stream; fewer objects per batch; a heap sample per 4 MiB instead of 512 KiB | 11,900; 48.5 | −3.5, −1.5 | −2.4, −1.8 |
| The batch equation sums in eight words and in reused memory, instead of with `math/big` | 11,240; 46.8 | −0.7, 0.0 | −1.6, −2.1 |
| An arena per log entry for packets, hops, trees and headers | 10,310; 42.9 | −2.0, +1.0, −0.4, +0.8, −1.5, 0.0 | −1.5, −1.5, −1.2, +0.1, −1.4, −0.7 |

The second row's edits were not separated. The heap samples had 0.8 to 1.4% in the profiles, and 0.1% afterwards. A first run of the second and third rows, at 2,500/s
with the profiler on, showed no gain at all. With warm caches, the third row is within the noise: 75 to 76 µs for four signatures against 77 to 81, and no faster for 4,096.

With all of them, and other changes of the same day, the replicas took 1.03, 1.00 and 1.06 times the CPU of e47890b's in three such runs, and 13% more resident memory.

## The arena

It removes an eighth of the allocated bytes of the reference profile, gains about 1%, and adds 1% of resident memory. I expected more. Probably reused memory is as cold as
new memory, so only the allocator's own work is saved.

- An entry's memory is released once the next entry's first block is applied. An observer of a block can so still read it after `Apply`, and an entry that is never applied needs no release.
- Elements are zeroed when they are allocated, just before they are written. Zeroing them at the release would load them into the cache once more, so only tests do that
  (`arena.IsPoisoning`). With a release before `sealBlock`, the gateway's tests fail.

## Not built

| Option | Share in the profile | Why not |
|---|---|---|
| Sends, decisions and settlements by runs | 5.2, 3.3 and 2.4% in all | Only the look-ups that a run shares would go. I estimate 1 to 2 points, for a second path through every limit and the work meter |
| A cached wake time per outbound stream | 0.9% | Twelve entry points of the scheduler would have to invalidate it, and a missed one makes a restarted replica differ |
| Pooled queue chunks | 0.7% in the allocator | A caller may keep what `Read` returns |
| No signature cache on followers | 0.5% | Too small to measure |
| `GOGC` of 200 instead of 100 for replicas | 3.7% in marking and sweeping | Measured: −0.2, +0.4 and −0.4% of their CPU, and 7% more resident memory |

## What remains

Two fifths of the hops whose signatures `Prepare` checks are forwarded ones that an anchor would cover, judging by their allocations. A hub checks them because it
passes their own evidence on. Forwarding the anchor's evidence instead would change the evidence. Frames and log entries are over a fifth of the allocated bytes.
