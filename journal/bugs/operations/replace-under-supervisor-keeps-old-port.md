# A supervised replica kept its old ports

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** `replica replace` exited 0, and nothing could dial the replica.

**Cause.** The command stopped it before the commit, and the supervisor restarted it with the old registry.

**Fix.** The command stops it after the commit and leaves the start to the supervisor, as `restart --rolling` does. The process restarts its role
itself, under the same lock and process ID, when a committed revision moves or replaces it.

**Tests.** `TestSupervisedReplicaIsReplaced`.

**Cost.** None.
