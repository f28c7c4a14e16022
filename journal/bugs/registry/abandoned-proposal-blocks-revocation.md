# An abandoned proposal blocked every change at the default sequencer

**Found by** a model tester (the operator's tools). A regression of [the announcements](../consensus/fork-before-finality.md).

**Symptom.** b crashed during `replica replace --sequencer b`, and `resume` later gave the change up. With every ledger running, a revocation was refused,
and the remedy in its error never worked.

**Cause.** The announcement rightly stays while b may install the revision, but no command asked b to decide its number.

**Fix.** A command without `--sequencer` proposes that one revision to the announced sequencer if it answers, after a second announcement and check.
A named sequencer is never replaced, so two concurrent commands cannot exchange theirs. The error for that case names the other sequencer.

**Test.** `TestChangeUsesTheReachableSequencerOfAPendingProposal`.

**Cost.** One more request per replica, only after a conflict.
