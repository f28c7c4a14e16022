# State commits that delay log appends

## Problem

On the reference network at 30,000 messages/s, two of three runs had a p99 of 473 and 533 ms. Their per-second p99 was
180 ms for 15 to 28 s, and then 400 to 800 ms for 20 to 30 s. The slowest 1% spent 256 and 163 ms in the stage `commit`.
That period is the one of the first state commits, 15 to 45 s after the first block.

A commit had two properties that hurt a shared disk:

1. All members of a ledger apply the same entries, so they reach `CommitBytes` at the same entry. The jitter applied only
   to the timer. Seven replicas of a hub then write up to 32 MiB each at once, and no majority has a quiet disk.
2. A data file went through the page cache, and its `fdatasync` queued all of it. A log append waited behind that queue.

e47890b has both too, so they do not explain why its runs were better. With kernel trace points at 10,000/s, the
two commits had the same log syncs (490/s), log segments and bytes. Main adds a replacement of `ORIGIN` to each commit
(10/s, each with two syncs and a discard), and has about 50% more syncs of data files. `TIME` is seldom written.

## Options

`experiments/shared-disk` appends to 100 logs at 40 MB/s in total, while seven files of 32 MiB are written. Other work
used the same disk, which explains the spread of the first row.

| p99 of an append, ms | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| No commit | 5 | 20 | 72 |
| 40 small files replaced per second | 10 | 25 | 106 |
| Seven commits at once | 58 | 70 | 449 |
| The same, with a write-back after each 512 KiB | 63 | 29 | 6 |
| Commits 350 ms apart | 57 | 34 | 13 |
| Both | 7 | 53 | 30 |

The noise is too large to rank the last three rows. Both changes are in the product:

- `Appender` starts the write-back of each full buffer, and waits for that of the previous one. A slow disk then slows
  the commit, which has 30 s, and not the append, which has 40 ms.
- Member i of n commits at (1 - i/4n) times `CommitBytes`. A random threshold would let members coincide, and one above
  `CommitBytes` would raise the bound of memory. A ledger that commits by size does so about 12% more often.

Direct writes would bound the queue too, but these files are read again soon. Replacing `ORIGIN` less often would widen
the time in which a restored copy is not recognized, so it stays.
