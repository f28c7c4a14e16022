# An agent that missed the move of every replica could not learn the revisions

**Found by** a model tester, as a lead from reading ea271bc.

**Symptom.** Relayers that were down while all eight replicas of a network got new ports relay nothing.

**Cause.** An agent pulls revisions from the replicas that its registry names. It asks every ledger in turn, so one unchanged address in the network
is enough.

**Fix.** Once no replica has its address of the manifest, each leader pushes the revisions through [the status protocol](../../decisions/status-protocol.md). It skips an agent that is known to have a current address.
The agent verifies them like those that it pulls. [One move is now enough](dead-replica-disables-revision-push.md).

**Test.** `TestAgentLearnsOfTheMoveOfEveryReplica`.

**Cost.** In such a network, one handshake per leader and agent, and a dial every 5 s for an agent that is down.
