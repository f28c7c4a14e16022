# Only the probe took a slow path in time

**Found by.** A model tester (record against promises).

**Symptom.** 297 of 300 messages expired although the slow path's floor was a third of their timeout.

**Cause.** The rest of a group waited for the probe's acknowledgement. The choice of the path also used the oldest message's deadline, which need not
be the earliest.

**Fix.** Under rules version 3 a group that changes its path resends at once, within the retry budget, if its earliest deadline cannot wait for a
probe.

**Test.** `TestWholeBacklogTakesTheSlowPathBeforeItsDeadline`, `TestSlowPathIsTakenBeforeTheEarliestDeadlineOfAGroup`.

**Cost.** Resends over a path that may be dead too, at 250 per second until some settle.
