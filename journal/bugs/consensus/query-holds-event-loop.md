# Any reader could keep the event loop busy with queries

**Found by** reading: `api-budgets.md` and the manual admitted it.

**Symptom.** Lending's `totals` read every record on the event loop. The scheduler counted at most 20 ms of each query, so a reader of slow queries got nearly all of the loop.

**Cause.** A query had no limit on its work.

**Fix.** A query's whole time counts against its client. Lending 2 keeps sums, which each write adjusts by the difference between the stored records, so they still show a broken invariant.
A migration converts one key at a time and cannot add up. So each write also adds 4 KiB of the records of version 1, and the query reads the rest.

A query's handler is now a coroutine that is suspended after each 256 KiB of work, and each step is a task of the API's scheduler. A block first gives the suspended
queries the values that it overwrites and the records that it releases, so a query sees one state. A migration or a restore restarts it.
A query that does not end in its first step starts again once it has one of four slots, one per client, which bounds the memory of suspended handlers.

**Failed attempt.** A limit of 16 MiB [was undone](../health/totals-too-large-after-upgrade.md).

**Rejected by argument.** A goroutine on a snapshot of the database: the queues' files and caches belong to one goroutine, and handlers would run in parallel for the first time.

**Limit.** Go cannot interrupt a computation that reads nothing. That is the operator's own code, and a handler that ended by a timer would make the replicas diverge.

**Tests.** `TestLongQueryLeavesTheActorToBlocksAndShortQueries`, `TestFollowedLongQueryRunsOncePerBlockBetweenHeartbeats`, `TestCancelledLongQueryEndsItsHandler`, `TestLongQueryDoesNotReadAReplacedState`,
the three `TestSuspendedQuery` tests, `TestTotalsOfManyRecordsAreRightThroughoutAnUpgrade`, `TestSlowQueriesGetHalfOfTheActor`.

**Cost.** Each write of lending makes a second one. A long query gets at most half of the event loop, so it takes at least twice as long. While it runs, the first write of each key also reads it.
It fails with `overloaded` if blocks meanwhile overwrite 64 MiB.
