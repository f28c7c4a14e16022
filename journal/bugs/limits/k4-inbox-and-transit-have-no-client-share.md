# One client could fill an inbox or a hub's outbox for all others

**Found by** reading: the manual admitted it.

**Symptom.** A second client's message was deferred until it expired, or dropped by the hub, while the first client's backlog was there.

**Cause.** The inbox had one quota for all senders, and a hub divided an outbox only among its neighbours.

**Fix.** Both need rules version 3. The senders divide the last quarter of an `app.QueueLimiter`'s queue, as those of an outbox do, so nothing is recorded below it. Doing that in the inbox itself would have needed a second version of it.
A hub divides each neighbour's share among the clients that the headers name. It cannot verify them, but a false name takes only from that neighbour. Applications' messages count as one client.

**Tests.** `TestSenderAtItsShareOfTheInboxLeavesRoom`, `TestBacklogOnAHubLeavesRoomForAnotherClientOfItsSource`.

**Cost.** One client alone gets 15/16 of an inbox, and 3/64 less of a hub's outbox.
