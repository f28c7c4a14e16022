# Nothing named a disk that a restore had set aside

**Found by** a model tester (restore). Every step exited 0, a surviving disk with 200 later messages was set aside, and only its replica's log said so.

**Cause.** A replica reported the blocks that it had dropped from its log, but not its `.abandoned` generations.

**Fix.** Its status lists them, and the last step of `ledger restore --from` and `ledger losses` print them with their hosts, until they are deleted.

Naming only those with blocks that the ledger lacks was considered. That compares heights by term, and volume snapshots reuse both while they wait, so it could omit the very disk that matters.

**Test.** `TestRestoreAndLossesNameADiskThatWasSetAside`.

**Cost.** An older disk without a lost block is named too. A replica that has not answered yet, or runs an earlier release, names none.
