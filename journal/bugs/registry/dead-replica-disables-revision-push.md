# One dead replica at its first address disabled the push of revisions

**Found by** a model tester (operator tools), as a lead.

**Symptom.** An agent missed the moves of three replicas, the fourth was down, and the agent never got the revisions.

**Cause.** An unchanged address counted as a source of revisions, whether or not it answered.

**Fix.** Leaders push to each agent that is not known to have every current address. They offer no revision to a revoked certificate.

**Test.** `TestAgentLearnsOfMovesWhileTheUnmovedReplicaIsDown`.

**Cost.** From the first move on, one handshake per leader, agent and move, and a dial every 5 s for an agent that has not confirmed it.
