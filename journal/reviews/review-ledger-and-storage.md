Commit e47890b has the code that this file describes. Its direct I/O and its references into the log are [ported](../decisions/storage-port.md), and so are its
[entries of several blocks](../decisions/block-schedule-port.md), where no snapshot ends inside an entry.

# Review of direct I/O, references into the log, open entries, handovers and forwarding

The reviewer wrote none of the changes since ea271bc to `internal/storage`, `ledger`, `transport` and `node`.

## Fixed

| Finding | Evidence | Fix |
|---|---|---|
| A paused forwarder can deliver an append of any age to a follower that has restarted. Its header has no valid echo, so its clock reading counted as at most 3 s old | After an append 9 s old, the follower's read time was 6 s behind the leader's finality. Only the caller's clock then kept `ReadByClock` from a stale answer | Drop appends for an earlier incarnation |
| A handover refuses a witness's rollback evidence with `not_leader`, which counted as "the machine does not need it". If the handover failed, that leader never asked again | `TestAnswerDuringHandoverDoesNotCompleteItsWitness` | Ask again, as after `overloaded` |
| A connected majority committed nothing once its forwarders were cut off | Seeds 2176 and 3716 of 1000 to 3999. Its author found it at the same time | e9e0fa4 |
| Each delta read and decompressed a whole 128 KiB frame. Inbox pages and settlement after a restart do that on the event loop | Parts of 256 bytes: 10,256 reads for 20 frames, and 5 MB/s | A cache of 16 frames: 20 reads, and 1,140 MB/s |
| Compression made `TestSlowQueueDoesNotPinDiskSpace` unable to fail for data files | It passed with no data file ever deleted | Random bytes, in two benchmarks too |
| `TestPublicationHasTheStoredBatches` did not check that a publication outlives later blocks, which a leader needs until it has the certificate | Reading | Compare after the last block |

The other changed tests are as strict as before. The 46 s of `TestIdleLedgerOnlySendsHeartbeats` are, like the earlier 31 s, 1.5 commit intervals plus 1 s.
The three tests of the queues' layout need random bytes to keep their sizes.

## Not fixed

These come from reading, and were not reproduced.

- A proposer's page of 256 positions is exempt from the bound on cold reads, and a checkpoint that only the history has takes a binary search through deltas. Both read the log on the event loop.
- A snapshot can end inside a log entry. If a forced recovery loses that entry before the receiver has it, the receiver discards its disk as corrupt.
- A ledger that becomes idle keeps its pinned log and its spare segments until its next compaction.

## Runs without a finding

All networks were the demo preset on 8 cores. Power loss was tested only on the in-memory file system, which has no direct I/O.

| Run | Result |
|---|---|
| `promises` at 3,000/s for 130 s with kill, wipe, rollback, pause and corrupt; at 6,000/s for 170 s with partitions instead of corrupt and a 20 MB history | Clean, 1.4 million messages. Only the corrupted disks were erased |
| The first faults with the race detector, at 200/s | Clean, no race |
| A full tmpfs and a full ext4 under one replica each, at 1,500/s | The replica stops with the cause, and restarts from its disk. Clean |
| Buffered reads during 20,000 direct appends, on ext4 and tmpfs | No stale page, although open(2) advises against the mix |
| 1,000 seeds of random faults with forwarders and handovers; the ledger's other random faults with `-ledger.seeds 600` | No failure. They check progress only after the repair, so they cannot find the forwarders' stall |

With the default history and one flow of 8,000/s, the destination's log grew by 1.6 MiB/s to 229 MiB after 130 s, beside 46 MiB of queues. It had not reached its plateau.
The hub's log was 144 MiB. A killed replica was then current after 1.0 s, and a wiped one after 2.7 s.
