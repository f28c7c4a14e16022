# Two sequencers forked the registry while one revision waited for finality

**Found by** a model tester (operator tools).

**Symptom.** One copy of the operator's directory proposed revision 1 to a. Within a's finality delay, or after a died with it in its log, another
copy committed a different one with `--sequencer b`.

**Cause.** No process reported a revision that was not final.

**Fix.** A command first announces its revision and its sequencer to every replica that it reaches, over the status protocol. A replica stores and
lists the announcements in one step, so one common replica shows the conflict to at least one of two commands. That one discards its change and
withdraws its announcement. `registry resume` commits the other copy's revision at its own sequencer, so a dead sequencer and a lost copy block
nothing. An announcement counts only with a valid next revision, and not if its sequencer is being restored.

**Rejected by argument.** Asking the leaders for admitted revisions leaves a race, and misses a dead ledger's log. Committing the other revision at
once would let two concurrent commands exchange their revisions, and fork.

**Limits.** A replica keeps the last 16 announcements, in memory. One that has restarted, or runs ea271bc, is no common replica: [that
case](two-sequencers-fork-the-registry.md) is open. If a sequencer dies with two different proposals, nobody can tell which it has, and it must return
or be restored.

**Tests.** `TestTwoSequencersDoNotForkTheRegistryBeforeFinality` and the others in its file, `TestPendingProposalOfAStoppedSequencerIsNotForked`.

**Cost.** One more request per replica for each revision and each `resume`, and up to 2 s while one hangs. Every replica sees a signed revision before
its commit, not only the sequencer's. So a stolen one of any ledger learns of a revision that is then discarded.
