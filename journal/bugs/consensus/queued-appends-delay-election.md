# The queued appends of a former leader delay the election

**Found by** a model, by reading. Reproduced in the simulated group, not on real processes.

**Symptom.** A leader that can send but not receive steps down. Its followers campaign only after its queued appends have arrived, which takes seconds on slow links.
Raft has at most about 16 MiB in flight per follower, so the delay ends by itself.

**Cause.** Each append, and each part of a large one, counts as contact with the leader.

**Fix.** A follower receives the same bytes as from a working leader on a slow link, which [must stay](large-blocks-cause-elections.md), and a notice of the
step-down would wait behind them. So the leader resets its connections to the members when it steps down for their silence. That discards its queues and the kernel's, and the followers take it for the end of its process.
In virtual time the successor leads within 300 ms of the step-down, instead of over 2 s.

**Tests.** `TestQueuedAppendsOfAFormerLeaderDoNotDelayTheElection`, `TestResetConnectionDiscardsQueuedFramesAndReopens`.

**Cost.** One handshake per member after such a step-down. The discarded blocks were not committed, and their clients had an unknown result already.
