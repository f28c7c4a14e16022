# A discarded change blocked another, and was committed later

**Found by** a model tester (the operator's tools). A regression of [the announcements](../consensus/fork-before-finality.md).

**Symptom.** A paused replica missed the withdrawal of a discarded `replica replace`. A later change with `--sequencer` was refused, and its remedy
committed the replacement without the quorum check.

**Cause.** A withdrawal left no record, and `resume` committed announced revisions.

**Fix.** [Nothing commits an announcement](adopted-rotation-locks-out-operator.md). The directory keeps a tombstone for each withdrawn one until it saves a
proposal, ignores those announcements, and sends the tombstones with its next one. They name a random ID, because another copy can sign an identical revision.

**Limit.** Until then, another copy takes a missed withdrawal for a pending proposal.

**Test.** `TestDiscardedProposalStaysDiscardedAfterALostWithdrawal`.

**Cost.** One small file per announcement.
