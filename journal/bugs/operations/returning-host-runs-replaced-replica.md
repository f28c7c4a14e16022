# A returning host ran its replaced replica

**Found by** a model tester (operator tools), on d6840f4.

**Symptom.** `up` reported the old process as ready, `ps` mixed it with the new one, and `restart --rolling` ended early at it.

**Cause.** Peers refuse the old certificate, so the process never got the revision. `up` followed the revision to the new address, where the replacement answered.

**Fix.** A replica looks for new revisions in its directory every 2 s, and exits if it may no longer run there. `up` fails for such a replica, and the next `up` leaves it
out.

**Tests.** `TestReturningHostStopsItsReplacedReplica`.

**Cost.** One file lookup per replica every 2 s.
