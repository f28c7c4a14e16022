# Review of the tests that the move of the sequencer changed

A model that did not write commit bdbb1d3 reviewed its test changes. It read the diffs of `test/operator`,
`test/compatibility` and `internal/health`, and the new `move_test.go`. Of the deleted tests of `internal/rollout` it
read only the names.

| Earlier test | Successor | Verdict |
|---|---|---|
| rollout's `abandon_test`, `announcement_test` and `fork_test` | `move_test.go` | Their mechanisms are deleted. The successor checks for a fork after an event at every write. It had no case with several moves, which hid a bug; it now has |
| `TestPendingProposalCanBeIgnoredForARevocation` | `TestKeysAreRevokedWhileTheFirstLedgerIsDown` | As strict for the revocation |
| `TestPendingProposalOfAStoppedSequencerIsNotForked` | `TestMoveKeepsEveryRevisionThatItCanReach`, `TestSequencerWithAnOmittedRevisionStopsUntilItsRestore` | Weaker by design: another directory's pending proposal is no longer kept, and the old sequencer stops instead |
| `TestOneReplicaOfTheSequencerPreventsAFork` | `TestMoveKeepsTheRevisionOfOneReplicaOfTheSequencer` | The successor requires that the revision is kept |
| `TestHealthReportsAFork` | None | No test on real processes had the report of a fork that stops no ledger. `TestKnownIssueSequencerWithAnOmittedHandoverKeepsServing` now requires it |
| `TestAbandonedProposalBlocksNoRevocationOrRestore` | `TestReplacementThatFailsItsCheckBlocksNoRevocationOrRestore` | Equivalent, except that its revocation runs with every ledger up |
| Two tests in `replace_test`, one in `commands_test`, one in `agents_test` | The same, adapted | As strict. Only deleted flags, messages and requests differ |
| Five cases of `health`, and the wait in `mixed_restore_test` | None | Lost with the feature: `health` no longer names a replica of ea271bc or earlier that blocks a recovery. Not restored |
| Two release checks of `ledger add` | None | Lost with the feature. Not restored |
