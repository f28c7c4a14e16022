# A read that outlasted a stop was answered from the rolled-back state

**Found by** the simulator (`stale_read`), with other timing than its committed seeds have.

**Symptom.** A rolled-back ledger had stopped on its witness's evidence. Its validators' keys were revoked, and at that block a read denied a message that a lost block had executed.

**Cause.** A restarted leader that waits for its witnesses confirms reads while its machine is stopped, because the machine refuses each request itself. The revocation ends the stop, and the wait goes on.
A confirmation did not say that it relied on the stop. So it still counted for a read in flight, and for a follower that had applied the revocation before the leader. That follower also took it for a proof that a leader had served.

**Fix.** The reader says what it needs. A stopped machine asks with the context of a read of the revisions, and a waiting leader confirms only those. When the stop ends, the reader drops such confirmations and asks again.
An agent's query, which may use the lease, checks the wait again before its answer.

**Rejected.** A check on the leader alone misses the follower that applies the revocation after the confirmation. A check of `PrecedesService` on the last applied block would refuse reads for one finality delay after every wait.

**Tests.** `TestReadFailsIfTheStopEndsDuringItsConfirmation`, `TestStoppedLeaderConfirmsNoReadOfAFollowerWhoseStopHasEnded` and `TestAgentGetsNoAnswerIfTheStopEndsDuringItsQuery` fail without the fix.

**Cost.** During an upgrade, a stopped ledger's followers of 635ed7f answer `unavailable` instead of `rolled_back` under a leader of this release.
