# An agent with a revoked certificate counted as ready

**Found by** a model tester (operator tools).

**Symptom.** `up` exited 0 for such an agent, and a rolling restart stopped a member that the quorum needed.

**Cause.** The probe ignored the generation of the agent's certificate. `up` read only the host's revisions, which a revoked agent cannot fetch.

**Fix.** The probe compares the generation with the registry. A partial `up` presents each agent's certificate to the replicas of the first ledger. If
none of them answers, it still knows only the host's revisions.

**Test.** `TestAgentWithARevokedCertificateIsNotReady`.

**Cost.** In a partial `up`, one request per agent and replica of the first ledger, which takes 2 s if that replica hangs.
