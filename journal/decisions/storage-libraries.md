The figures in this file are of commit e47890b. Its code is in the product; [storage-port.md](storage-port.md) has the port.

# The log and the queues against libraries

`storage.md` built both without measuring a library. `experiments/storage-libraries` now does. Three runs each, on four cores of a shared 32-core VM with ext4 and other work running.
CPU is user plus system time. Written bytes are the process's, from `getrusage`.

## Log

2,000 synced appends of incompressible entries, with a compaction to the last 32 after every 100. A replica's mean append at the peak is about 300 KB.

| Implementation | CPU µs per append of 25 KB | Written / appended | CPU µs per append of 250 KB | Written / appended |
|---|---|---|---|---|
| **`internal/storage/wal`** | 117; 99; 97 | 1.16 | 282; 251; 283 | 1.02 |
| hashicorp/raft-wal 0.4.0 | 253; 205; 180 | 1.18 | 729; 743; 663 | 1.02 |
| tidwall/wal 1.2.1 | 248; 254; 310 | 1.48 | 1,869; 1,978; 1,652 | 1.19 |

All had 8 MiB segments, and none compressed: ours did not yet. raft-wal writes as little as ours, and would be a fair choice for an ordinary Raft service. It costs about 450 µs more per large append, which is 0.3 cores at the peak's 700 appends a second.
Both libraries create a file per segment and write through the page cache. Neither reads a part of an entry, which the references of `disk-writes.md` need.

## Queues

40 simulated minutes of a source: 60 queues and 2.9 million records of 280 B, each read once and released. A quarter live for 20 minutes and the others for 12 s. A commit runs every 30 s. No record refers to the log.

| Implementation | CPU µs per record | Written / appended |
|---|---|---|
| **`internal/storage/queue`** | 0.86; 0.95; 0.93 | 0.57 |
| Pebble 2.1.7: a key per record, range deletions, no write-ahead log, a 32 MiB memtable | 12.8; 12.7; 13.7 | 2.89; 2.85; 2.81 |

Pebble flushes and compacts records that are already released. I did not tune it further, or try its value separation. I found no library of many FIFO queues that commits atomically with a key-value store.

Both stay ours. Pebble keeps the pairs and the index of the chunks.
