# An idle stream waited out a slow detour

**Found by** the scenario runs.

**Symptom.** A message that had failed over to a link with a challenge window waited for that window, although its fast path had returned.

**Cause.** Only a send tested the preferred path.

**Fix.** Under rules version 3, a group with unsettled messages on a much slower path also tests from its timer, 30 s after a send would have.

**Test.** `TestIdleStreamLeavesASlowDetour`.

**Cost.** At most two packets per 34 s for each such group, about what a group spends on probing a dead path.
