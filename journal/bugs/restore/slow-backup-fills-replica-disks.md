# A slow backup filled one disk after another

**Found by** a model tester (hangs). A ledger wrote 5 MB/s on volumes of 407 MiB, and a backup's output took 0.7 MB/s. The source exited with a full disk after 70 s.
The command went on to the next replica, which exited too, and the ledger lost its quorum. Both exited again at each restart.

**Cause.** A snapshot stream pins its commit: the log from its oldest delta on, its data files and its tables. Only a catch-up bounded that. A start wrote before it deleted anything.

**Fix.** The storage layer checks the pins of every stream each 100 ms, and revokes the stream once they exceed the free space or 8 GiB. The next append compacts the log, because the next
commit can be 128 MiB later. A trailer tells the command, which then tries no other replica.

The log that every member keeps for a follower's catch-up had a bound of 1 GiB, whatever the volume. It is now also at most half of the space that is free without it.

A start deletes unused data files and generations before its first write. If the log's obsolete segments exceed the free space, it deletes them too, without a record.
So `wal.Open` accepts a log without its oldest segments, and the existing comparison with the state decides whether that is corruption.

| Option | Verdict |
|---|---|
| A fixed bound, such as the 1 GiB of a catch-up | It is above the tester's whole volume, and too small for a large state at the peak |
| A check at each compaction | Too rare: the disk can fill between two commits |
| A reserve file that a start deletes | It costs every idle replica space, and does not help a disk that 54749450 has filled |
| A compaction record before the deletion | It needs a free page |

The tester's case now passes, and a replica whose volume 54749450 had filled started again without help.

**Tests.** `TestStreamThatWouldFillTheDiskIsRevoked`, `TestLogThatIsKeptForAFollowerLeavesFreeSpace`, `TestDiskThatIsFullOfObsoleteDataOpens`, `TestRevokedBackupTriesNoOtherReplica`.

**Cost.** A backup that is too slow for the free space fails. So does a catch-up, which then starts again.
