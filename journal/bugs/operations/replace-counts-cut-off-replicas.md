# `replica replace` counted cut-off replicas as current

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** With two of five replicas partitioned, the command erased a third, exited 0, and the ledger had no quorum.

**Cause.** Every state but `recovering` counted, also a candidate without a leader.

**Fix.** A replica counts only if it also serves a linearizable read.

**Tests.** `TestReplacementDoesNotCountReplicasThatAreCutOff`.

**Cost.** A cut-off replica delays the check by up to 2 s.
