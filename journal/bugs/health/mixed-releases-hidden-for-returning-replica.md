# `health` did not name a replica of ea271bc that returned after a restore

**Found by** a model tester (the operator's tools).

**Symptom.** After a forced restore by three upgraded replicas, the fourth returned on ea271bc and stayed `recovering`. `health` advised `up`, which changed nothing.

**Cause.** `mixed_releases` needed rules version 3, or an upgraded member that waits. Why ea271bc does not catch up was not traced; upgrading it repairs it.

**Fix.** It is also reported for a recovering replica of ea271bc in a restored ledger that has an upgraded member.

**Test.** `TestRecoveringReplicaOfAnEarlierReleaseIsNamedAfterARestore`.

**Cost.** During the upgrade of a ledger that was ever restored, an ordinary recovery on ea271bc gets that remedy too.
