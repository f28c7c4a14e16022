# An idle ordered channel kept a dead alternate path

**Found by** a model tester (route groups). [Retaining groups](pooled-groups-forget-dead-hub.md) had raised the affected channels from 3 to 20 of 20.

**Symptom.** Channels with timeouts of 4 s and 200 s were idle while a second hub failed. 32 s later each lost a message to expiry, although the client's other traffic took the third hub.

**Cause.** A new channel group copies the route of the shared group with its send options. `openChannelGroup` reused an empty one with the route of its last use.

**Fix.** Under rules version 3, a group records when a failure or a test changed its route. An empty channel group takes the shared group's route if that changed after
its own was selected or last carried an outcome, and [has carried an outcome within the last round trip](idle-channel-copies-dead-alternate.md).

**Rejected**, by reasoning: always copying. The shared group can be the idle one, and would send the channel back to a dead path at each message.

**Tests.** `TestIdleChannelGroupLeavesAPathThatHasFailedSince` fails without the fix. `TestIdleChannelGroupIgnoresAnOlderFailover` has the opposite case.

**Cost.** One timestamp per group that has failed over. If both groups were idle, the channel detects the failure by itself, as any group does.
