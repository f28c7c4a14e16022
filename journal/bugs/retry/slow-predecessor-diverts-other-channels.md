# One blocked channel diverted or stalled a client's other channels

**Found by** a model tester (record against promises), also on ea271bc.

**Symptom.** With 200 channels and mixed timeouts, one message waited for a predecessor on an optimistic link. The other channels moved to that link, without any fault.

**Cause.** Beyond 128 groups, channels share an overflow group. Its oldest message got no answer, which counted as a failure of each path. Later probes had only that message, so no resend started.

**Fix.** Under rules version 3, an overflow group's overdue oldest messages that follow one of another group move to a group of their own channel (`blocked_group.go`), before any failure is counted.
They fail over there as in any channel group. This needs no new notice, so it works with a destination of any version.

**Failed attempt.** Also moving messages while the destination drops them. With 100 channels, `early_bytes` of 500 kB and two dead hubs, the latency in virtual time grew to 60 s instead of returning to 1 s.
They now move only if their predecessor has moved.

**Test.** `TestSlowPredecessorDelaysNoChannelOfTheOverflowGroup` fails without the fix.

**Cost.** Up to 48 more groups per owner and stream, and one per combination of send options. See also the [lossy hub](mixed-channels-cycle-through-dead-hubs.md).

**Still open.** From 176 groups on, further blocked channels share one group. A lost message in it is not resent while an older one is blocked: `TestKnownIssueManyBlockedChannelsShareAGroup`.
