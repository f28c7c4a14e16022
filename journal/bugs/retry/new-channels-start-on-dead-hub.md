# New channels with two timeouts kept starting on a dead hub

**Found by** a model tester (record against promises), also on ea271bc.

**Symptom.** A client opened one ordered channel per second, with timeouts of 60 s and 2 s. 29 of 60 channels closed, for as long as a hub was dead.

**Cause.** A new channel group copies the route of the shared group with its send options. That group never had a message, so it was dropped before an expiry could count against its path.
With long timeouts, nothing told it of the failure at all.

**Fix.** Under rules version 3, a shared group is retained for two round trips and 16 s after each use by a channel group. The first outcome after a channel group's failover copies its route to the
shared group, if that is empty and on a path that has failed and carries no outcomes. A much slower route is not copied.

**Rejected**, by reasoning: copying the predecessor's route. It has other send options, and such a copy [has caused expiries](pooled-groups-forget-dead-hub.md).

**Test.** `TestNewChannelsDoNotStartOnADeadHub` fails without the fix, for each of its three timeouts.

**Cost.** Such channels now start on an alternate path that may have failed since, as channels with one timeout do. A pooled shared group of an idle stream still loses its failover.
