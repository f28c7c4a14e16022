# Archive and metrics

All figures are single runs on a 32-core machine whose load average was 50 to 80 from other work.

## Archive index

A lookup must find one message among hundreds of millions. Options:

- A key per message in a key-value store. Not built: a write per message, compaction, and files that keep changing, which hinders backups.
- Sequence ranges. Sequences are dense per stream, so a block's messages are about one range per stream. Chosen: each record carries its exact
  ranges, and each 64 MiB segment's index starts with one enclosing range per stream. Indexes can be rebuilt from the segments.

`BenchmarkLookup` takes 92 ms behind 3,000 index files (300 million sequences, 59 streams, warm cache). It is linear in the segments. One catalog
file per ledger would remove the opens, and was left out as another file to keep consistent.

## Archive throughput

On the demo preset (6 ledgers), with 16 certificates in flight per ledger:

| Run | Result |
|---|---|
| Catch up with 149,235 messages in 2,170 records | 1.6 s, 3.2 s of CPU, 49 MB on disk |
| Follow 29,842 messages/s for 10 s | All 298,450 archived, lag at most 2.3 s in one sample, 6.2 s of CPU, 52 MB resident |

Every record costs its ledger one certificate, because checkpoints are not chained. That cost on the replicas of 60 ledgers is not measured.

## Damage

Cutting the last segment at its first bad frame is right for a torn write, but after bit rot it would destroy later records that the ledger has
pruned. So the writer cuts only if the ledger still has the first missing record.

## Metrics

Exporting replicated state from every replica multiplies the series by 4 to 7, and a stale follower's backlog ages forever. Only the leader exports it.
A scrape took 3 to 4 ms. The overhead histogram costs 41 ns per message when the path changes with every message (`BenchmarkObserveHistory`).

The first scrape configuration held the authority's certificate inline. Prometheus 2.34 and 2.42 (Debian 12) refuse that key, so the command writes a file.
