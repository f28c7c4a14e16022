# Any revision let ordered messages overtake a resend

**Found by** a model tester, by reading, with the two other leads below.

**Symptom.** After a change of an unrelated ledger's limits during a failover, 3,700 messages were early at 1,000 ordered messages/s. Without the revision none is.

**Cause.** `refreshRoute` cleared the failed path on which new messages [follow their predecessors](../retry/k7-ordered-backlog-never-drains.md).

**Fix.** It does so only if the revision changes the group's route or forbids that path.

**Tests.** `TestUnrelatedRevisionLetsNoMessageOvertakeAResend` fails without the fix. `TestNoMessageFollowsItsPredecessorOnAPathThatARevisionForbids` has the opposite case.

**Cost.** One check of a path per revision and group in a failover.

## Leads that led to no change

| Lead | Result | Test |
|---|---|---|
| A removed link retains its checkpoint copies | Refuted. The link's record stays, and the next prune releases them | `TestRemovedLinkReleasesItsCheckpointCopies` |
| A source without rules version 3 takes a drop notice for a deferral | True only while the destination has installed the activation and the source has not. Relayers submit the revisions that they know before each batch. With a lag of 3 to 10 s, a 30 s load settled after 32 s, as without a lag, but with up to 2,548 retries instead of 830. A source that never got the revision needed 164 s. Ignoring the notice would change what a block of version 2 computes | `TestSourceThatActivatesRulesVersion3LateResendsDroppedMessages` |
