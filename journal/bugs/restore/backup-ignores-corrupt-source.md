# A replica kept the corrupt data that a backup had found

**Found by** a model tester (restore). With one inverted byte in each data file, a follower logged a warning at each backup, and kept its data and its vote. The command said only "truncated".

**Cause.** `Source.ServeHTTP` only logged the stream's error.

**Fix.** The error becomes a fault of the replica's actor, as in a snapshot's upload, and a trailer gives it to the command. The command waits for that replica's recovery before it asks the next:
one backup could otherwise empty a majority of damaged disks within seconds.

**Test.** `TestBackupRepairsACorruptSource`.
