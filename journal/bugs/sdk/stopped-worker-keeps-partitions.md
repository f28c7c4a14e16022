# A worker that stopped during its join kept its partitions

**Found by** a model tester (consumer groups): the next worker got nothing for 69 s, with a worker timeout of 60 s.

**Cause.** The end of the context abandoned the join, which the ledger still applied. Without the lease, the worker could not leave.

**Fix.** The Go worker awaits a join that it has sent, as the TypeScript one did. A `leave` by name would have needed a change of rules.

**Test.** `TestWorkerThatStopsDuringItsJoinLeaves` failed without the fix.

**Cost.** Stopping takes up to one more finality delay, and up to 10 s more while the ledger is down.
