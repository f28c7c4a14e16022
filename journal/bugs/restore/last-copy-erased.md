# Replicas erased the last copy of a ledger, and then started it anew

**Found by** a model tester (replication and storage), on ea271bc.

**Symptom.** One disk was lost, and each other had one flipped byte. Each replica led in turn, met its byte and erased itself. The four empty replicas then served height 0.

**Cause.** `Reset` and `Erase` deleted at once. And a poll counted a disk as empty only while its term was 0, but a replica stores a term when it joins, before it has an entry.

**Fix.** Both rename the generation, and the replica deletes it once it is current. The file `RECOVERING` marks a generation from the loss until then. A marked replica
sends a frame of a new kind before each answer to a poll, and counts as empty. A forced recovery needs at least one log or one unmarked disk.

The mark is no field of the manifest or of the answer, so that ea271bc still opens the directory and still gets an answer that it can parse.

**Not fixed.** Nothing merges three damaged copies into an intact one. The ledger stops with its data set aside, and needs a backup.

**Tests.** `TestGroupThatLostEveryDiskInTurnDoesNotStartAnew`, `TestDiscardedDataIsKeptUntilItIsRemoved`, `TestLostDataMarkLastsUntilItIsCleared`.

**Cost.** During a recovery from corruption, the disk holds two generations. If a group stops while a majority is still recovering from empty disks, it needs a forced recovery again.
