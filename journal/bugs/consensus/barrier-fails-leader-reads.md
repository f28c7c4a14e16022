# A leader's reads timed out behind a barrier, so optimistic links stopped

**Found by** a model tester (elections). It is a regression of b5ab17f and 917ef4d.

**Symptom.** With two of five replicas down and a slow fsync on one follower, 47 of 100 messages expired.

**Cause.** Followers apply a block at its commit, and the leader only after [its barrier](../restore/restore-drops-block-of-brief-service.md). So a read on the leader waits
for up to three replication rounds. The leader ended it after 2 s, and an agent after 3 s. Agents read only from the leader.

**Fix.** While barriers are required and the leader's own applying is at most 1 s late, a confirmed read has 8 s more. After 2 s the leader sends the agent a
new frame, `Delay`, which extends that one request by the same time. The barrier and the condition for answering a read are unchanged. The extension ends with the leadership.

**Rejected by reading.** An answer from the state before the barrier is stale once a follower has applied the block. Without any timeout, a stalled disk would
fill the read queue. A longer timeout for all of an agent's requests would delay the repeat of every lost one.

**Limits.** Agents of ea271bc ignore the frame. By calculation, reads still time out from about 1.7 s per fsync.

**Measured.** Real processes had two of five replicas down, strace delaying one follower's fsyncs, a 2 s window, and 50 messages in each direction with a 40 s timeout.
Each cell is the number of expired messages in one run.

| Delay per fsync | ea271bc | Before the fix | After it |
|---|---|---|---|
| 700 ms | 0 | 83 | 0 |
| 1,300 ms | 0 | 98 | 0 |

**Tests.** `TestWaitForABarrierFailsNoRead` and `TestWaitForABarrierFailsNoAgentQuery` failed in all 4 seeds.
`TestStalledBarrierFailsReadsAndShowsInTheStatus` and `TestReadsBehindABarrierEndWithoutAMajority` guard the bounds.

**Cost.** Behind a stalled disk such a read fails after 10 s instead of 2 s. The barrier's latency remains: at 700 ms `health` reported overdue outcomes, and on ea271bc it did not.
