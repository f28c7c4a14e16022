# The queued appends of a former leader delay the election (open)

**Found by** a model, by reading. Reproduced in the simulated group, not on real processes.

**Symptom.** A leader that can send but not receive steps down. Its followers campaign only after its queued appends have arrived, which takes seconds on slow links.
Raft has at most about 16 MiB in flight per follower, so the delay ends by itself.

**Cause.** Each append, and each part of a large one, counts as contact with the leader.

**Why it is open.** A follower receives the same bytes as from a working leader on a slow link, which [must stay](large-blocks-cause-elections.md), and a notice of the
step-down would wait behind them. The sender would have to reset its connections, which needs a new operation of the transport and of the simulator. That was not tried.

**Test.** `TestKnownIssueQueuedAppendsOfAFormerLeaderDelayTheElection`.
