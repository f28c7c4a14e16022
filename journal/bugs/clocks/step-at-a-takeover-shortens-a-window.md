# A clock step at a takeover shortened a challenge window

**Found by** the simulator, with seed 172 on 69ad8903: a window of 1 s lasted 938 ms.

**Symptom.** Block time stepped by 95 ms under one leader, which recorded that in a block, and by 66 ms at its successor's first measurement. No block had the second step.

**Cause.** A new leader has a time before it may close blocks, and until then its last block's time counted as 0. So it added the step to the inherited sum of steps, which a block in its log had recorded already.
Its own first block then skipped that sum. This needs two steps within about one finality delay, with a change of leader between them.

**Wrong guess.** I first suspected the uncertainty of the inherited time, and recorded that as a step. It was 0.3 ms, and the seed failed as before.

**Fix.** The clock keeps the time of the log's last block from the start of the leadership, and begins a new sum after it.

**Test.** `TestClockStepsOnBothSidesOfAHandoverShortenNoWindow` failed without the fix in 8 of 8 seeds, by 80 ms. Seed 172 passes.

**Cost.** None.
