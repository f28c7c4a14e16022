# A delayed join freed partitions that its worker was processing

**Found by** a model tester (clients), by reading. It showed in the application's test, and was not run on a network.

**Cause.** A worker repeats a join of unknown fate in a new transaction. If the first one was applied later, it rebalanced that worker, which had not stopped. Another worker could then handle the same channel at once.

**Options.** A new worker name for the repeat leaves the old name's partitions idle for a whole lease. Returning the current lease would not fence the earlier process of a worker that restarts under its name.

**Fix.** From rules version 5 on, a join without the worker's current lease gives it a new lease with the same partitions, and no shorter timeout. Only a join with that lease, which shows that the worker has stopped, frees any.

**Test.** `TestDelayedJoinFreesNoPartitionOfItsRepeat`.

**Cost.** After such a join, a rebalance takes one more call.
