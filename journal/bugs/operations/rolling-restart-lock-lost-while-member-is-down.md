# The lock of a rolling restart was invisible while its process was down

**Found by** a model tester (operator tools).

**Symptom.** With slow starts, concurrent commands stopped two of five replicas, and others failed instead of waiting.

**Cause.** Only the restarted process reported the announcement.

**Fix.** Before the stop, the command takes a lease of 5 s at every healthy member, with the certificate of the restarted process. It renews it each
second and releases it at the end. A command that finds a member unhealthy then asks the others, and its own process, for leases. Remembering
announcements in the waiting command was rejected: one that starts after the stop has seen none.

**Test.** `TestRestartWaitsForAMemberThatAnotherRestartHasStopped`.

**Cost.** At least two more handshakes per member and restart. A killed command delays the restarts of the other members by up to 5 s.
