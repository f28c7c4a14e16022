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
So do the pooled groups of a stream without any unsettled message (`TestKnownIssuePooledGroupOfAnIdleStreamLosesItsFailover`). Retaining those broke
`TestRandomTransactionsStayWithinBudgets`, which requires that an idle ledger holds no share.

**A fix that was undone.** In 2312187, a new pooled group of an idle stream copied its owner's confirmed alternate path. A model tester (failover) showed both
objections above on real processes. With an inherited path that had died since, 99 of 100 messages expired although the preferred one worked. With one that was too slow,
15 of 15 expired instead of 1.
