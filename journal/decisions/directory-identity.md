# Whose data directory it is, and what on it is durable

## Foreign directories

Only a committed state named its network and ledger. A directory from before its first commit opened anywhere, and Raft compares logs only
by term and index, so it could win an election. The manifest now names the network, the ledger and the replica. It is the first file written,
and it is read before the lock is taken. Snapshots name the network and the ledger.

Directories of format 1 have no name. They are opened read-only and judged by their contents:

| Contents | Decision |
|---|---|
| A committed state | Its own network and ledger decide |
| A log with signed transactions | It is replayed in memory until the ledger admits one. If it refuses all, so is the directory |
| A log of empty blocks and refusal reports | The log is discarded and the term kept |

The last row had three other options, none built. Keeping such a log leaves the fault. Refusing it stops the upgrade of an idle ledger that
was killed within 30 s of its creation. Marking it as a genesis lets three such replicas start a new ledger beside a fourth that has a commit.
Contents cannot tell the replicas of one ledger apart, which is harmless: a peer's copy is an old disk. Nor can a log with only revisions tell two
ledgers of one network apart.

## A failed sync

After a failed `fsync`, Linux may keep the pages cached and mark them clean. `TestRestartAfterEveryFailedSyncReadsOnlyDurableData` models that: it fails
each sync of a history in turn, restarts, and compares the restarted disk with what a power loss would leave. Before the fix 8 of 68 cases differed,
all in the log, whose recovery synced the tail without writing it. Pebble, the queue files and the manifest passed.

| Option | Result |
|---|---|
| Drop the cached pages before reading | Not built. `fadvise` is only advice |
| Read with `O_DIRECT` | Not built. Not every file system has it |
| Leave a marker after a failed sync | Not built. It must be written to the disk that just failed |
| Write the bytes after the last proven sync again, then sync | Chosen. They are the same bytes, so a torn rewrite damages nothing |

This was not tried on a failing block device.
