# A moved replica's old host probed with its revoked certificate

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** There, `ps` listed every replica as not responding and `restart --rolling` failed.

**Cause.** Probes used the first certificate in `processes/`.

**Fix.** They skip revoked ones. A replica whose certificate is from before its replacement no longer counts as the directory's, and refuses to start
from it, also under an old systemd target.

**Tests.** `TestReplicaMovesAwayAndBack`.

**Cost.** None.
