# A long query held its slot across a Raft round

**Found by** a model tester, whose concurrent queries of 1,500 keys ran 3.7 times slower than on ea271bc in one run.

**Cause.** A client has one slot for long queries. Each query took it and then waited for a second read barrier, so a client's long queries ran at
most once per round trip.

**Fix.** The query starts from the replica's current state. Its request has passed a barrier before its first step, so that state is linearizable too.
The tester's measurement was not repeated.

**Test.** `TestLongQueryWaitsForNoBarrierInItsSlot`.

**Cost.** None. A client's long queries still run one at a time, and repeat their first step.
