# One follower with a slow disk delayed its whole ledger

**Found by** a model's design review (F1), and shown by a model tester (limits): with one follower of four at 5 MB/s under 8 MB/s of payloads, the median p99 per second rose from 191 to 5,603 ms.

**Cause.** Once that follower was behind the 8 MiB tail in memory, the leader's event loop read its entries and terms from the disk's log. Both took the mutex that a log write holds through its fsync.

**Fix.** The log's `GetBase`, `GetTerm` and `Read` take the locks of `ReadPart`, which no write holds during I/O. The mutex of `raftlog.Log` now only orders the writes. `AdvanceBase` had the same wait, behind a compaction.
The review's prototype copied the locations of the whole requested range, which is linear in a follower's lag; this copies only those that fit the read's size.

**Not done.** The read itself still runs on the event loop, and bypasses the page cache.

**Test.** `TestRaftLogReadsDoNotWaitForASync` blocks a sync, and failed without the fix. The tester's script has 118 ms before the follower slows down and 120 ms after (one run).

**Cost.** One uncontended lock per read of an old term.
