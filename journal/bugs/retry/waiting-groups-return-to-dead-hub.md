# Groups that waited for a predecessor left the working path

**Found by** a model tester (route groups).

**Symptom.** With 300 ordered channels, three timeouts and `early_bytes` of 2 MB, groups returned to a dead hub in waves. Latencies reached 20 s about 50 s after the failure.

**Cause.** A message that waits for a predecessor in another group gets no acknowledgement, and its timeout counted against the path. The group's new messages then took
the dead hub, so the groups with their successors timed out too.

**Partial fix.** Under rules version 3, a channel group stays on its path if that has carried a drop notice for the same owner since the group's own acknowledgement was
expected. It probes there, with backoff. The timeout of a probe that had no unsettled predecessor still counts, so a hub that drops only some messages is still bypassed.

**A regression of the first version.** In 90436ee an outcome counted too. A model tester (failover) showed that an overloaded hub always passes some. Channels stayed on it,
and 154 to 924 messages failed in 3 of 4 runs, against none before. So a group whose predecessor waits for another reason than a drop tries the other paths, as it did before.

**Options**, measured on that first version. Retries in 90 s of virtual time after the first failure, at 500 messages/s:

| Channels, `early_bytes` | Faults | Before | After |
|---|---|---|---|
| 300, 500 kB | One hub fails | 37,050 | 12,860 |
| 100, 2 MB | A second hub fails 30 s later | 32,725 | 14,671 |
| 300, 500 kB | The first hub returns after 30 s, and the second fails | 35,420 | 37,926 |

Exempting every probe on a path that answers gave the same figures in all 27 cases, but would never leave a selective hub.
Exempting every waiting group [had failed before](mixed-timeout-channels-never-recover.md).

**Tests.** `TestBlockedGroupsDoNotReturnToADeadHub` (a latency of 15 s before, 1 s after) fails without the fix.
`TestChannelGroupLeavesALossyHubAtItsFirstTimeout` fails on the first version, and replaces a test that required its wider exemption.
`TestChannelGroupLeavesAHubThatDropsOnlyItsMessages` checks its limit.

**Cost.** A channel group leaves a selective hub later while the destination drops early messages too. While its owner gets no drop notice over the path, a waiting group still tries the others.

**Second fix.** With drop notices alone, the original case still reached a latency of 15 to 18 s on real processes. Since a waiting group
[keeps its route during a probe](mixed-channels-cycle-through-dead-hubs.md), that was at most 0.9 s in three runs.
`TestChannelsThatOverflowedTheEarlyQuotaStayOffADeadHub` has the case in virtual time: 18.8 s before, 0.6 s after.

**Still open.** In the table's last row the groups stay on the working path, but the latency of some channels grows to their timeout of 60 s, as it did before.
In one interval of 5 s, they made about 30 resends per settled message. Probably the resends of a channel's groups are out of phase.
Restarting a predecessor's completed resend after 2, 3 or 4 timeouts left latencies of 46 to 56 s, and each variant delayed another case's recovery.
`TestKnownIssueMixedChannelsKeepOverflowingASmallEarlyQuota` shows it.
One failover can suffice: with 667 kB and 500 messages/s, the latency reached 33 s, with and without the second fix.
