# A ledger that was lost without a backup blocked the restore of another

**Found by** a model tester (the operator's tools), with three ledgers, of which `c` had no backup.

## The sequencer was lost with it

**Symptom.** The sequencer `a` had an intact backup. Its restore and a move needed `c`, the retirement of `c` needed the sequencer, and `--from` needed a file for each named ledger. No key could be revoked.

**Cause.** `ledger restore a c` did without both, but left `a` the sequencer, so the next change needed them again.

**Fix.** A restore of the sequencer together with another ledger moves the sequencer to its coordinator, if the sequencer does not answer. That restore already is a move with the same fences, so only its target changes.
`c` can then be retired, and `a` restored from its file or retired too. The error of `--from` and the manual name these steps.

| Option | Verdict |
|---|---|
| `move-sequencer --lost c` | One step fewer, but the manual promises that no flag skips a ledger |
| `--from` for only some of the named ledgers | It does not help if the sequencer has no backup either, and hides a forgotten file |

**Test.** `TestSequencerIsRestoredAlthoughAnotherLedgerHasNoBackup`.

**Cost.** Such a restore changes the sequencer also if both ledgers return. `registry move-sequencer` moves it back. The procedure skips an incarnation of `a`.

## The restored ledger waited for it after its retirement

**Symptom.** `b` was restored and waited for its witness `c`. That wait outlasted `ledger retire c --force`, and `ledger skip-witness c` found no leader that waits.

**Causes.** A leader closes no block until it has compared its time with every witness, so it could not install the retirement. And the command took the witnesses' IDs from a list without retired ledgers.

**Fix.** During that comparison, the leader verifies the revisions that its other witnesses offer, and stops waiting for the ledgers that they retire. A restart with those revisions had the same effect.
The command resolves retired names. A restore that times out names the witness.

**Tests.** `TestRestoreEndsWhenTheAwaitedWitnessIsRetired` and `TestRetiredWitnessCanBeSkipped`.

**Left.** A skip applies to one leader, as the manual says, and a restore can hold another election. The operator then repeats it.

An answer ends after 1 MiB of revisions, and the leader asks for those after its installed one. So it never previews a retirement beyond that size
(`TestKnownIssueWaitingLeaderMissesARetirementAfterLargeRevisions`), and needs the skip. Asking for those after the previewed revision was argued and not built:
an answer does not name its query, so one in flight at the end of the comparison would confirm a ledger that lacks revisions.
