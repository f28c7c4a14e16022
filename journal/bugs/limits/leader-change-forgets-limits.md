# A new leader forgot its clients' debts at a rate limit

**Found by** the known issue `LeaderChangeForgetsLimits`.

**Symptom.** After each leader change, a client that was 20 s ahead of a link's `rate_limit` could send another such transaction.

**Cause.** Only the leader counted, at admission.

**Fix.** Every replica counts applied sends against the rate limits on their paths, outside the replicated state. A new leader starts from those debts, and adds the transactions that are in its log and not applied.

A limit after a delay was [handed over later](new-leader-fills-the-queue-again.md).

**Test.** `TestNewLeaderKeepsTheDebtsAtARateLimit`, with an applied and with a pending transaction.

**Cost.** One lookup of the path per message on each replica, only in a network with a `rate_limit` and several writers. A replica that starts from a snapshot or a state commit knows only the later sends.
