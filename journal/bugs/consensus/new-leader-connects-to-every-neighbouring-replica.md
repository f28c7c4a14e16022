# A new leader connected to every replica of every neighbour

**Found by** the runs on 64 one-core machines: a hub's new leader was saturated for about 2 s after each handover, and often moved again. A trace of the frames in virtual time gave one cause.

**Cause.** Both exchanges between neighbouring leaders searched by asking everybody, and each new pair of processes needs a TLS handshake (2.6 ms of CPU for both sides, and about ten packets).

- The first heartbeat of link state went to all replicas of a neighbour.
- The poll of the witnesses asked one replica per round, starting with the second. In the minute after a start it asked all at once, and so did each neighbour whose previous responder had stopped leading.
- The end of that poll closed the connection between the two leaders, which the next heartbeat opened again.

One handover of `hub-a` in that minute made 244 connections between ledgers, 134 of them at the new leader, while it had the largest backlog.

**Options.** The old leader could pass the neighbours' leaders on with its roster, but that needs a new format and does not help after a crash. Followers forward heartbeats already, so one replica is enough.

**Fix.** The first heartbeat goes to the neighbour's first replica, the next to its second, and from 1 s on to all, as in any search. The answer names the leader, and the poll asks that one at once. Its first round asks only the first replica.
A leader that waits for its witnesses, or has refused a step of its clocks, still asks all. The handover now makes 23 connections.

On real processes (16 ledgers on four cores, 2,000 messages/s, the leader of a hub with 15 links stopped 9 s into the load), alternately:

| | Before | After |
|---|---|---|
| The successor's CPU in its first 500 ms, in ms; later it needs 43 to 53 | 123; 94; 147 | 69; 92; 72 |
| p99.9 of the run, ms | 313; 245; 334 | 260; 220; 229 |
| p99, ms | 209; 156; 179 | 157; 156; 190 |

**Test.** `TestNewLeaderConnectsOnlyToItsNeighboursLeadersAndFirstReplicas`. With only the change of the heartbeats it counted 12 and 4 connections instead of 3.

**Cost.** If a neighbour's first replica is down, the two leaders meet 500 ms later, and 1 s later if its second is down too. The neighbour's own search starts after 1 to 1.5 s of silence, and a link is unreachable after 2 to 2.5 s.
In that case, and before rules version 4, the first poll of that witness's deliveries can be up to 1 s later.

## Not built: a successor that publishes the blocks between the two leaders

The relayer reads those batches from the outbox, with three round trips. In virtual time, with 2 ms of latency and 6 to 14 ms per log write, five handovers of `hub-a` delayed its latest outbound batch by 32 to 66 ms, and its latest inbound one by 68 to 85 ms.
So the election decides the tail. Publishing before the successor serves would also bypass the wait for the proof of earlier terms.
