# A directory's abandoned proposal blocked its revocations and restores

**Found by** a model tester (the registry). A regression of [the announcements](../consensus/fork-before-finality.md).

**Symptom.** b crashed during `replica replace --sequencer b`, and `resume` later abandoned the change. Whenever b was down after that, every change and
b's restore were refused. The `registry resume` of the error had no effect.

**Cause.** The announcement rightly stays while b may install the revision. The command that abandoned it reached b, and left the number undecided.

**Fix.** That command proposes an empty revision to the proposal's only recipient, with the announcement and the checks of any change, and never with `--ignore-proposals`.
If the recipient stops first, the empty revision stays pending, and the next command sends it there again. The error omits the resumption of a change that was abandoned.

**Failed attempt.** An unconfirmed empty revision was discarded. If b had committed it and the replicas lost their announcements, the next change forked the registry:
`TestUnconfirmedEmptyRevisionIsNotForkedAfterARestart`.

**Not fixed.** If the recipient stops again before it confirms, nobody knows which of the two revisions its log has: `TestKnownIssueUndecidedAbandonedProposalBlocksARestore`.
A proposal with two recipients gets no empty revision, because either may still commit it: `TestKnownIssueAbandonedProposalWithTwoRecipientsBlocksChanges`.

**Tests.** `TestAbandonedProposalBlocksNoRevocationOrRestore`, and internal/rollout/abandon_test.go.

**Cost.** One revision per abandoned change.
