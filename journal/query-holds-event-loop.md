# Any reader could keep the event loop busy with queries

**Found by** reading: `api-budgets.md` and the manual admitted it.

**Symptom.** Lending's `totals` read every record on the event loop. The scheduler counted at most 20 ms of each query, so a reader of slow queries got nearly all of the loop.

**Cause.** A query had no limit on its work.

**Fix.** A query's whole time counts against its client. Lending 2 keeps sums, which each write adjusts by the difference between the stored records, so they still show a broken invariant.
A migration converts one key at a time and cannot add up. So each write also adds 4 KiB of the records of version 1, and the query reads the rest.

**Not fixed.** One query can still read any amount: a limit of 16 MiB [was undone](totals-too-large-after-upgrade.md). Go cannot interrupt a computation that calls nothing of the gateway. That is the operator's own code, and a handler that ended by a timer would make the replicas diverge.

**Tests.** `TestTotalsOfManyRecordsAreRightThroughoutAnUpgrade`, `TestSlowQueriesGetHalfOfTheActor`.

**Cost.** Each write of lending makes a second one.
