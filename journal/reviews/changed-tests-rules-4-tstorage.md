# Changed tests of the storage and runtime ports

A model's review of 44e9bb1 and 8d7be0c. It wrote neither.

| Change | Verdict |
|---|---|
| The tests of `internal/storage` move to its packages | The crash, corruption and directory tests keep their checks. The five tests of queues and prefetching that left the package have successors of the same names |
| `TestSlowQueueDoesNotPinDiskSpace` appends random bytes | As strict; zeros would now compress |
| `TestIdleLedgerOnlySendsHeartbeats` waits 46 s instead of 31 s | As strict: 1.5 commit intervals and 1 s, as before |
| `TestFullDiskIsReportedWithoutALog` sends 250,000 random bytes | Stricter. The former payload exceeded the limit, and never reached the disk |
| The tests of priorities and huge pages are deleted | So is their code |

Twelve planted bugs tested the storage tests. Three survived, and each has a test now:

| Planted bug | Test |
|---|---|
| Appends continue in a segment with a torn write | `TestRecordAfterATornOneNeverReturns` |
| Opening ignores the entries that deltas need | `TestLogWithoutTheEntriesOfDeltasIsCorruptAtOpen` |
| Errors of Pebble's marker files are not intercepted | `TestFailedWriteOfEachKindOfFileIsReturnedAndReadsContinue` |

Only the new test of torn sectors caught a fourth, which took a torn record for a synced one. No test reaches the limits of 512 MiB and 131,072 pinned entries.
