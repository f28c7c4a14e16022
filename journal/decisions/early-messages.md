Commit e47890b has the code that this file describes. That code is not in the product.

# Early ordered messages, and the pace of a backlog

## The problem

An ordered message that arrives before its predecessor is stored, and decided later. Once a channel is behind, all its new messages take that path. On 2c549c8 a
ledger never caught up after a 45 s outage of one link. The aim was to make catching up cheaper per message than keeping up. **It is not met:** a message that
waits still costs several times as much.

## The cost of a waiting message

`BenchmarkOrderedCatchUp`, in µs per message. Each row is a single run.

| Machine | Version | Apply | Commit | Prepare |
|---|---|---|---|---|
| 32 cores, busy | In order | 2.9 | 0.8 | 3.7 |
| | With a gap, before 9d4d6e0 | 63.9 | 13.8 | 10.6 |
| | With a gap, after it | 33.2 | 4.6 | 6.4 |
| 8 cores, with the profiler | In order, at 5d5d56a | 3.0 | 1.1 | 3.7 |
| | With a gap, at 5d5d56a | 42.3 | 4.9 | 8.5 |
| 8 cores, saturated by tests | With a gap and stored hashes | 38.7 | 6.4 | 10.2 |

The last row is not comparable with the others, so the gain of stored hashes is not measured.

9d4d6e0 and 9aa0c3a put the records into sorted queues, paged the index of successors, and stopped verifying signatures again. Each message is still stored as a bundle of
its own, with its own covers of up to 2 KB per hop, and its history record shares no hop. Decoding it hashed its Merkle paths again: about 12 µs, or 30% of `Apply`.

| Option | Result |
|---|---|
| Store the hashes in the record, and copy its Merkle proofs into the history | Built. It adds 128 bytes per message and per hop, so the quotas hold fewer messages |
| One bundle per stream and block | Not built. Channels that are released at different times would decode a bundle several times. A cache of decoded bundles must not change what is stored, but hop records are shared by pointer. It is the only option that removes the copies of the evidence |
| Drop a late original before verifying its chain | Not built. `Prepare` has no state, and any hop of an entry may be the cover of another, so what it skips must not depend on how far a replica has applied. A repeat also schedules an acknowledgement, which needs a verified attempt. All of `Prepare` is 15% of the benchmark, and was 7 and 16% of the destination's CPU in the two scenarios |

With stored hashes, the destination's `Apply` during the release of 10,000 channels spends 30% copying bytes, 16% looking up keys, mostly the channels' pages, and 10% searching the
digest log for predecessors. At least nine tenths of that search are in the log's queues, so its overflow to keys does not matter there. Neither was changed.

## The pace

Every block used to decide up to 1,024 waiting messages, and a fixed lower count only traded one miss for another (journal/decisions/stages.md). The leader now writes a share of the
budgets for waiting messages and settlement into each block. It aims at 50% of the time since the previous block, from the duration of the last blocks that used all of their
share. A block also gets a budget for what it adds to those backlogs, so a busy ledger cannot starve them.

The first version aimed at 60%, and counted that time in the capacity from which links are paced. Few bytes then seemed to take a long time, so new batches were held back
at the relayer. The second leaves it out, and starts at half the pace.

Single runs with 7 ledgers on 8 cores; `ordered-catch-up` at 12,000/s. "Unfinished" is 40 s after the load.

| Version | `neighbour-stalled-channels`: the light client's p99 | `ordered-catch-up` |
|---|---|---|
| 5d5d56a | 3,825 ms | 22,313 unfinished; 597 MiB |
| Stored hashes and the first version | 3,111 ms; 21,881 unfinished | 33,920 unfinished; 317 MiB |
| The second version, and `early_bytes` at 2 GiB | 883 ms, beside a compiler | Drained in 55 s, p99 29 s; 387 MiB. Tests saturated the machine |

The last row has three changes, which were not measured apart. The unfinished messages are probably those that the destination dropped at the 256 MiB of `early_bytes`:
they waited for resends, and with 2 GiB the retries of the first scenario fell from 48,037 to 8,155. In that run the light client is slow only while the 10,000 first messages arrive.

**Stored hashes and the pace are not merged.** `TestAcknowledgementBehindLargeMessagesDoesNotExhaustMemory` allows 512 MiB, and had peaks of 616, 592, 539 and 543 MiB with them,
and of 504 and 535 MiB without. They are in `experiments/early-message-pace`.
With the fix of `commit-memory.md` and `early_bytes` at 4 GiB, that test passed once at 348 MiB. One `ordered-catch-up` on 7 ledgers then drained in 10.8 s, with a p99 of 164 ms and 253 MiB.
