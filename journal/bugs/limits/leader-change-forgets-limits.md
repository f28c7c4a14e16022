# A new leader forgot its clients' debts at a rate limit

**Found by** the known issue `LeaderChangeForgetsLimits`.

**Symptom.** After each leader change, a client that was 20 s ahead of a link's `rate_limit` could send another such transaction.

**Cause.** Only the leader counted, at admission.

**Fix.** Every replica counts applied sends against the rate limits on their paths, outside the replicated state. A new leader starts from those debts, and adds the transactions that are in its log and not applied.

**Not done.** A limit after a delay is not handed over. That would take a new field in the advertisements, or three followers that record every admission. The new leader gets the hints at once, and limits itself like a source that has just joined the overload.

**Test.** `TestNewLeaderKeepsTheDebtsAtARateLimit`, with an applied and with a pending transaction.

**Cost.** One lookup of the path per message on each replica, only in a network with a `rate_limit` and several writers. A replica that starts from a snapshot or a state commit knows only the later sends.
