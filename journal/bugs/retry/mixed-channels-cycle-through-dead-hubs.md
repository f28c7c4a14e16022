# Channels with mixed timeouts cycled through dead hubs

**Found by** a model tester (record against promises), also on ea271bc.

**Symptom.** With 10 channels, six timeouts and two of three hubs dead, stalls of 12 to 14 s recurred 50 to 80 s after the last fault.

**Cause.** A group that waited for a predecessor timed out, and sent its new messages to a dead hub. The groups of their successors then did the same.

**Fix.** Under rules version 3, such a timeout still counts as a failure, and the group still probes the next path. But while its present path carries the owner's outcomes, its new messages stay there until
the probed path carries an acknowledgement (`keepsRouteDuringProbe`). Unlike the [earlier exemption](waiting-groups-return-to-dead-hub.md), this still leaves an overloaded hub after the first timeout.
A group moves at once, as before, if a deadline cannot wait for the probe, or if either path is much slower than the other.

**Failed attempts.** Selecting the route when the probe is confirmed: its acknowledgement can empty the group first, which clears the probe. Keeping the route only before a path that has already failed: stalls of 7 s recurred with 300 channels.

**Tests.** `TestChannelsWithMixedTimeoutsDoNotCycleThroughDeadHubs` fails without the fix, and `TestBlockedChannelGroupStaysOffALossyHubAfterItsProbe` with the first failed attempt.

**Cost.** Failed messages in virtual time, before and after this fix together with those for [blocked](slow-predecessor-diverts-other-channels.md) and [new](new-channels-start-on-dead-hub.md) channels.
Each figure is the sum of 24 runs of 4,000 sends, with 5, 40 or 200 channels and three timeouts:

| The preferred hub | Shortest timeout | Before | After |
|---|---|---|---|
| Is overloaded | 10 s | 13,759 | 13,747 |
| Is overloaded | 15 s | 963 | 963 |
| Drops 75% of packets at random | 10 s | 9,863 | 12,692 |
| Drops 75% of packets at random | 15 s | 2,661 | 364 |

The third row's increase is systematic: 96 further runs had 41,414 before and 49,487 after. Each of the three fixes contributes, and the mechanism was not found.
Disabling a fix for such timeouts removed its part. That was rejected, because it brings back expiries after a plain hub failure, while this case fails in any version (`TestKnownIssueOrderedMessagesExpireBesideALossyHub`).
