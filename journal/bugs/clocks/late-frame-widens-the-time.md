# A late frame of a leader's previous incarnation set the time back

**Found by** the simulator (seed 611 at commit 07d5b52).

**Symptom.** A new leader's block time started 380 ms behind, and gained that again when a step of the wall clocks was corrected. The limit is 250 ms.
The gain was recorded as a step, so no challenge window was shortened.

**Cause.** The leader had discarded a corrupt disk, and one of its earlier frames arrived after the first of its new incarnation. The follower forgot
its measurements at each change of incarnation, and so took the time from that one frame, with its delay as the error. Only the simulated network
reorders frames in this way.

**Fix.** A replica keeps the measurements of a peer's previous incarnation.

**Rejected.** Dropping the previous incarnation's frames. Incarnations have no order, so that could drop the running one for good.

**Test.** `TestLateFrameOfTheLeadersPreviousIncarnationKeepsTheTime`.

**Cost.** None.
