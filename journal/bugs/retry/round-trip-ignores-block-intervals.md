# Long block intervals caused retries and failovers on healthy paths

**Found by** a model tester, by reading ea271bc.

**Symptom.** Over a hub with `block_interval_ms: 8000`, a message was overdue before its acknowledgement could arrive.

**Cause.** The estimate of a round trip had 2 s of slack, and no term for the ledgers' block intervals.

**Fix.** Under rules version 3 it adds each configured interval twice.

**Failed attempt.** Doing so for every group moved the failover past short deadlines: a model tester (the core under load) saw 48 of 100 messages expire
(block-intervals-delay-failover). Timeouts below four round trips now leave the intervals out: `TestLongBlockIntervalDoesNotDelayAFailoverPastTheDeadline`.

**Test.** `TestLongBlockIntervalCausesNoRetry`.

**Cost.** A failover on such a path starts that much later.
