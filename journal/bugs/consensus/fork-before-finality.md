# Two sequencers forked the registry while one revision waited for finality

**Found by** a model tester (operator tools).

**Symptom.** One copy of the operator's directory proposed revision 1 to a. Within a's finality delay, or after a died with it in its log, another
copy committed a different one with `--sequencer b`.

**Cause.** No process reported a revision that was not final.

**Fix.** A command first announces its revision's digest and its sequencer to every replica that it reaches, over the status protocol. A replica stores
and lists the announcements in one step, so one common replica shows the conflict to at least one of two commands. That one
[uses the other's sequencer](../registry/abandoned-proposal-blocks-revocation.md) or stops. An announcement counts only with an operator's signature, and
`--ignore-proposals` overrides it.

**Failed attempt.** In 2c4e030 an announcement carried the signed revision, `registry resume` committed it from any copy, and a restore ignored it. That
[locked the operator out](../registry/adopted-rotation-locks-out-operator.md), [committed a discarded change](../registry/discarded-change-is-committed-later.md), and
[left a fork](../registry/restore-takes-number-of-announced-revision.md).

**Rejected by argument.** Asking the leaders for admitted revisions leaves a race, and misses a dead ledger's log.

**Limits.** A replica keeps the last 16 announcements, in memory. One that has restarted, or runs ea271bc, is no common replica: [that
case](../registry/two-sequencers-fork-the-registry.md) is open. If a sequencer and the proposing directory are both unavailable, nobody can tell whether the
sequencer's log has the revision. The operator then chooses between waiting and the risk of `--ignore-proposals`.

**Tests.** `TestTwoSequencersDoNotForkTheRegistryBeforeFinality` and the others in its file, `TestPendingProposalOfAStoppedSequencerIsNotForked`.

**Cost.** One more request per replica for each revision, and up to 2 s while one hangs.
