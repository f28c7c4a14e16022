# A resend over a dead path stopped all failover

**Found by** a model tester (message delivery), in the fixes of failover.

**Symptom.** With a backlog of 30,000, messages waited 128 s on a dead hub while another worked.

**Cause.** No overdue check ran during a resend, and a dead path earns no tokens.

**Fix.** A resend whose path carries no acknowledgement for a round trip and 8 s counts as a failed probe.

**Test.** `TestResendOverADeadPathEndsInAFailover`.

**Cost.** None.
