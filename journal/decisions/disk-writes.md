The figures in this file are of commit e47890b. Its code is in the product; [storage-port.md](storage-port.md) has the port.

# Disk writes: references into the log

Release 2c549c8 wrote 27 KB per message in a short run on the reference network, and 20 KB sustained. Only 7 KB were the log. The rest were copies of it (outbox, history, unsettled messages, inbox),
the zeros of new segments, and events. The targets were half of that, and 11 KB sustained.

*Reference* below is 30,000 messages/s on 32 cores, and *small* is 14 generated ledgers at 7,500/s on 8 cores. Both have a 5 s window, an 8 MB history and a 16 MB event log. Each figure is one run.
Other changes landed between the reference runs. Two runs of one binary differed by 11% in CPU, so the CPU of a step is its share of the replicas' profile.

| Step | Written per message | Share of CPU |
|---|---|---|
| 2c549c8 and ea271bc | Reference 27.1 KB; small 15.6 KB | ea271bc: commits 6.5%, zero fill 3.6%, queue appends 4.0%, log 1.1% |
| No zero fill; `O_DIRECT` for the log and cold queues | Reference 20.5 KB | No zero fill |
| History and outbox as deltas, matched by content; events compressed (b3161f7) | Reference 12.9 KB (90 s) | Commits 2.1%, appends 2.1%, **matching 6.8%** |
| Matched by address; deltas for unsettled messages and the inbox; all chunks compressed; a commit every 30 s instead of 20 | Reference 11.1 KB (50 s), while linked checkpoints added 1.1 | Commits 1.4%, appends 2.7%, matching 3.8% |
| No search between sources for batches; no copy of a batch for its publication | Small 5,787 to 5,801 B | Not resolved; they had been up to 1.9% and 0.8% |
| A mostly decided delivery goes into the history whole | Small 5,801 to 5,686 and 5,674 B | Not resolved |
| Log entries compressed | Small 5,353 B | +1.5% |

## Direct writes

Four fifths of the time in `pwrite` was the kernel allocating page cache. Zero fill had been chosen at 8,000 syncs a second (`storage.md`), and there are now about 700, so a new segment is only allocated.
The price of `O_DIRECT` is that a read of the log waits for the disk. So records that `Apply` reads stay in memory, history is loaded off the event loop, and a relayer's page stops after eight cold batches.

## Deltas instead of delayed commits

The plan was to write a commit some seconds late, without the records released meanwhile. Such a state has holes: a snapshot of it is incomplete, and a restarted replica may serve nothing until it has replayed past them.
It must also hold every live batch in memory, and cannot omit a record that `Apply` reads. I did not build it. With deltas every commit is complete, and the batches that it would omit are now 149 of the small network's 5,686 B.

I expected matching by content to cost 8 µs per message, and liked that it needed nothing from the gateway. It cost about 50: its hash table is never in the cache when 334 replicas share the cores.
Commit b3161f7 has that version. Now the encoder passes the slices that it copied, and their addresses give the entry and the offset. The bytes are still compared, and the record's checksum is in the delta, so a wrong hint
costs space and a wrong log is detected.

A reference pins the log. A hub's history is a small part of its log, so the default quota would pin gigabytes. Hence the bound of twice the records' size, beyond which a commit writes copies after all.
Ledgers that mostly forward therefore write more with the default 128 MiB than in these runs. I did not measure how much.

Batches that wait for a window, and their messages, are copied at once. I first made a queue count as long-lived after two commits instead of eight. A test showed that medium and long lifetimes then share files and are moved repeatedly. It is four.

## The log is what remains

Ten simulated seconds of the reference flows, with linked checkpoints, gave 8,806 B of transactions per message over all replicas:

| Payloads | Proofs and ancestry | Certificates | Headers and attempts | Other |
|---|---|---|---|---|
| 4,098 | 1,917 | 1,632 | 711 | 448 |

| Compression of those entries | Saves, B per message | µs per message |
|---|---|---|
| **S2** | 677 (about 650 in frames) | 7 |
| S2 "better" | 831 | 29 |
| zstd, fastest | 522 | 41 |

Frames of 16 KB save half as much, because repeated certificates and ancestry are further apart. Events shrink to 0.60 with S2 at 1.4 ns per byte, and to 0.46 with zstd at 8.9 ns. That would save 0.15 KB for 8 µs, and CPU was the larger miss.

## The real window

Seven ledgers ran at 4,000 messages/s, 29% of them through a 10-minute window, before the last three steps. In minutes 18 to 21 they wrote 5,125 B per message:

| Log | Events | Waiting batches | Digests | Their messages | Deltas | Padding | Moved chunks | Pebble and the rest |
|---|---|---|---|---|---|---|---|---|
| 3,168 | 393 | 385 | 343 | 325 | 193 | 77 | 19 | 222 |

The logs were level at 2.0 GB from minute 6, which is 52 MB per replica. The largest RSS was 186 MiB and the median 125. Twice I then killed one whole ledger and a hub follower under load.
`up` returned after 1.0 and 0.9 s, and a proof from before the second kill verified.

For the reference network these parts add up to about 11.5 KB sustained: log 8.2, waiting batches and messages 1.2, events 0.7, deltas 0.7, digests 0.4, and 0.4 for the rest. That is an estimate, and above the target.
The next gains that I know are zstd for events (0.15 KB), shorter bridged gaps (about 0.2), and twice the replay on hubs (about 0.13).
