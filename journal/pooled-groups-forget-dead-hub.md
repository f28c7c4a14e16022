# Route groups beyond a client's first eight lost their failover

**Found by** a model tester (message delivery).

**Symptom.** Beside five ordered channels with two timeouts, half of a client's 4 s messages expired for a hub's whole outage. Others waited 6 s.

**Cause.** A pooled group was dropped as soon as it was empty, and its replacement started on the dead path. A group whose last message had passed its deadline was
also gone before the `expired` outcome could count against the path.

**Fix.** Under rules version 3, an empty group stays while it has an alternate path or a candidate, or awaits such an outcome (`group_retention.go`). A pooled one stays
only while its owner has at most 192 groups in the stream and is within its share of half the pool. One test of the preferred path counts for the owner's empty groups too.

**Rejected**, by reasoning: copying another group's route. That group can be idle on a path that has failed since, or on one that is too slow for the new timeout.

**Tests.** `TestShortTimeoutFailsOverInAPooledGroup` (10 of 10 expired before, 1 after), `TestChannelGroupsRetainTheirFailover` (348 retries for 400 messages before,
44 after). `TestRetainedGroupsLeaveCapacityForNewOnes` checks the bound.

**Cost.** Each group still detects the failure once by itself. Beyond the limits above, groups lose their failover as before.

## Idle streams

A stream without any unsettled message retains no pooled group: that broke `TestRandomTransactionsStayWithinBudgets`, which requires that an idle ledger holds no share.
A new pooled group therefore does copy a route, under conditions that answer the objection above (`inheritFailover`). The route is the one that the owner selected last
for the same preferred path. It has carried an outcome, the new policy allows it, and it is not much slower. A test of the preferred path is due within 4 s, and moves both groups back.

`TestPooledGroupOfAnIdleStreamKeepsItsFailover` was an expected failure before. `TestOutdatedFailoverDelaysNoPooledGroup` and
`TestPooledGroupInheritsNoPathThatItsPolicyForbids` check the conditions. A group that finds no such route detects the failure again (`TestKnownIssuePooledGroupWithItsOwnAlternateLosesItsFailover`).
