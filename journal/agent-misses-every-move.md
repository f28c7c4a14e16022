# An agent that missed the move of every replica cannot learn the revisions

**Found by** a model tester, as a lead from reading ea271bc.

**Symptom.** Relayers that were down while all eight replicas of a network got new ports relay nothing.

**Cause.** An agent pulls revisions from the replicas that its registry names. It asks every ledger in turn, so one unchanged address in the network
is enough.

**Not fixed.** Without such an address, replicas would have to push revisions to agents, for which the protocol has no frame. That was not attempted.
Messages wait or expire, and none is lost. A copy of `DIR/revisions` and a restart repair it.

**Tests.** `TestKnownIssueAgentMissesTheMoveOfEveryReplica`, which also checks the repair.
