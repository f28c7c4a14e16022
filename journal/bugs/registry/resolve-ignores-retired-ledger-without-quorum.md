# `resolve` contradicted a retired destination that ran without a quorum

**Found by** a model tester (operator's tools), on real processes.

**Symptom.** With two of a retired destination's four replicas stopped, `resolve --as failed` exited 0 for a message that had executed.

**Cause.** Every failed read of a retired destination counted as "it is lost", also during an election or a partial outage.

**Fix.** The check is skipped only if none of its replicas answers a status request. The source's leader runs the same code, so that covers every client.

**Test.** `TestResolutionIsRefusedWhileARetiredDestinationRunsWithoutAQuorum`.

**Cost.** The surviving replicas of a lost ledger must be stopped before a resolution. A retired ledger that is wholly stopped or cut off still cannot be told from a lost one.
