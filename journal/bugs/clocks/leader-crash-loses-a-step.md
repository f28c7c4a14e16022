# A leader's crash lost a clock step whose block was not replicated

**Found by** a model tester (the core), on real processes: after a step of 220 ms and a kill of the leader, a message executed 83 to 166 ms before its floor, in 9 of 9 runs.

**Cause.** A block waits in the open entry for up to 1 s. Once the step's block had closed, the next step of any size started a new sum, and steps of microseconds follow as the samples narrow.
The followers thus had the stepped time with only the new sum, and the block died with the leader.

| Option | Result |
|---|---|
| Replicate such a block at once | Argued. It only narrows the gap |
| A second sum in each frame | Argued. Earlier releases read a fixed number of fields |
| **Pass on the sum of all steps whose blocks are not known to be committed** | Chosen |

**Fix.** A leader keeps each earlier sum until a later block is committed, and adds them to the sum that it passes on. A successor whose log has a block after the last step has them all.

**Test.** `TestCrashBeforeTheEntryOfAStepShortensNoWindow` failed without the fix in 12 of 12 seeds. The tester's script passes.

**Cost.** If a leader fails between the replication of such a block and the news of its commit, the open windows end later by that step twice.

**Two leads of that tester, by reading.** A follower that gets only forwarded appends does not miss a backward step, because each carries the leader's header with its time.
A window with both an outage and a small step ends later by the larger of the two, not their sum. It still lasts its length in true time, and the watchers lose at most the step. A sum would count each large step twice, because that is also a gap between blocks.
