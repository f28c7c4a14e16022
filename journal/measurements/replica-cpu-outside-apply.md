# The replicas' CPU outside Apply

## Problem

After the port, replicas took 11 to 14% more CPU than e47890b's at 30,000 messages/s. These are profiles of all 334 replicas
at 10,000/s, one run each on a shared machine, in seconds of CPU during 10 s:

| | 597e2058 | e47890b |
|---|---|---|
| All | 99.4 | 87.1 |
| `Apply` | 27.9 | 22.9 |
| `Prepare` | 25.6 | 24.5 |
| Admission | 9.5 | 9.2 |
| Socket writes to processes | 4.5 | 3.5 |
| Scheduler and poller | 4.0 | 3.3 |
| Frames from members, Raft included | 1.7 | 0.9 |
| Link heartbeats, witness answers | 0.5, 0.3 | 0 |
| HTTP/2 writes | 1.7 | 1.9 |
| Writes and reads per second | 20,400 and 42,100 | 16,200 and 33,000 |

`Prepare` is the same code, so about 4% is noise. Digest comparison, failure detection and the saved time each take less than
0.2 s, and API writes have not grown: those guesses were wrong. By calculation, the witness polls of the first minute
and their Raft rounds are 3,200 of the added writes, and link heartbeats are the other 1,000.

## Changes, each by itself

Networks of 8 ledgers at 5,000/s ran side by side. Their replicas' CPU differs by about 1.5% between equal runs.

| Change | Count | Replicas' CPU | Decision |
|---|---|---|---|
| Poll for lost batches every 1 s instead of 0.5 s | Writes -5%, reads -5% | -1.7, -0.2, -1.1% | Kept |
| Followers' appends share the entry's bytes | No copy per follower, which was 8 to 9% of the allocated bytes | +2.0, +0.5% | Kept: it only removes work, but no gain in CPU is shown |
| A follower keeps 1 MiB of applied entries in memory instead of 8 | RSS -8 and -7%, page faults -19 and -22% | -1.7, -1.0% | Kept |
| The leader compresses an entry for all members | Bytes read -5% | 0.0, +0.5, -0.7% | `experiments/compress-once` |

Log entries were over a quarter of the replicas' live heap, and each live byte costs two of first-use page faults. A new leader now
reads from its disk for a follower that lacks applied entries beyond that 1 MiB.

A longer poll interval is unsafe: a witness keeps 8 deliveries before gaps of 250 ms, so one could be evicted in 2 s. The
first version also delayed a ledger's catch-up with a witness's time, which the same poll serves. A test caught that.

Compression was 0.9% of the CPU, and the leader's copy plus the followers' decompression cost half of that. Payloads are
incompressible, so the frames hardly shrink. The patch is worth applying for compressible payloads on slow links.

## Not built: one batch for a leader's deliveries

Checking each delivery at admission takes 6.3% of the replicas' CPU at 10,000/s. The figures here are calculated from that
and from the costs in `signatures.md`.

| Design | Gain | Objection |
|---|---|---|
| Hold deliveries until their block closes | 1.3% | Most blocks have 2 or 3 deliveries |
| Hold all transactions until the entry is due, and admit them with their arrival times | 3% | Queries, reads and refusals must see held transactions, and a hub's batch takes 5 to 10 ms of the 40 ms for the commit |
| The same, with covers | 5% | A relayer can corrupt a covered delivery whose cover misses the entry, and stall its link for a finality delay |
| Admit unchecked, and let `Apply` refuse | 6% | A new leader and the witness answers rely on every logged statement being authentic |

The number of deliveries hardly depends on the rate, so each gain is about a third smaller at 30,000/s. The second design
is the one to build when a hub's event loop limits the rate. [deferred-checks.md](../decisions/deferred-checks.md) has the one that was built.
