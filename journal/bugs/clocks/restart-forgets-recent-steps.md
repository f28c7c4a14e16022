# A restart kept a clock step, and forgot what the step still implied

**Found by** a model tester (the core), on real processes. 54749450 has the first two as well.

| After | And a restart of the replicas | Result |
|---|---|---|
| A forward step of 30 s | 2 s later | A block with 12 s of finality was final 7.8 s early |
| An accepted backward step of 5 s | 0.7 s later | `status` said `unknown_message` of a saved message for 3.5 s |
| A step of 230 ms | Before the next block | A message executed 180 ms before its floor |

**Cause.** A leader keeps three things beside the stepped time: the earlier time for finality, the later time for reads, and the steps that no block has recorded. A successor inherits them from its frames.
A leader that has restarted takes its time from the members' `TIME` files or from a follower that kept running, and those had only the stepped time.

| Option | Result |
|---|---|
| Save the time without the recent steps | Argued. A restart within a finality delay would undo an accepted step, and each quick restart would lose 50 ms |
| Record 250 ms as a step at every restart | Argued. It fixes only the third, and a sum above 250 ms reads as an unmeasured outage |
| Let all unapplied blocks wait for one finality delay after a reboot | Built. The replay then starts only after that delay, and all blocks apply at once |
| **Pass the same three values with every known time** | Chosen |

**Fix.** `RecentSteps` is part of a time's bounds: in `TIME`, and in the frames of followers, whose fields for it were 0. Earlier releases ignore those fields, and their `TIME` files still open.
If every machine has rebooted, finality starts from the last block's time less the steps between the blocks that may not be final. That case was early by 7.8 s too, in virtual time.

**Tests.** `TestRestartAfterAForwardStepShortensNoFinalityDelay` failed without the fix in 9 of 12 seeds. `TestRestartAfterABackwardStepCausesNoStaleRead` and `TestRestartBeforeTheBlockOfASmallStepShortensNoWindow` failed in 6 of 9 each. The tester's three scripts pass.

**Cost.** After a restart within two finality delays of a step, blocks or reads wait for up to one finality delay. `TIME` is written up to twice more per step.

**Limit.** `TIME` is replaced only for a change of over 20 ms. Its allowance for drift can therefore hide a step of up to that size, if the group restarts before the next block.

**A gap in the fix.** A second model tester showed that only the member with the latest time counted. One that had missed a backward step has the latest time and no recent step, so a block was again final 8 s early.
Every member whose time is usable now bounds finality. `TestOutdatedSavedTimeHidesNoForwardStep` failed without that in 6 of 6 seeds, and the tester's script passes.
