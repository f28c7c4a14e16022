# Reproductions of restores, and the tests that replace them

These scripts have a set-up that rules version 4 or the storage format makes impossible.

| Script | What no longer works | Go tests |
|---|---|---|
| `last-copy-erased` | It finds its payloads in the queue files, which now get them only later | `TestDamageToEveryDiskErasesNoLastCopyAndReusesNoID` flips bytes in the logs of real processes, with and without a forced recovery. `TestGroupThatLostEveryDiskInTurnDoesNotStartAnew` has the damage that is met after the start |
| `kj3-verdict-of-another-message` | A ledger on file copies does not serve | `TestSendDoesNotGetTheVerdictOfALaterMessageWithItsID` expects `outcome_unknown`, where the script only excluded `executed`. `TestSourceTellsThatItSavedAReusedIDAfterItsRestart` has the ledger's side. `TestSourceRestoredFromOneBackupReportsNoFalseExecution` runs real processes, but prunes no digest |
| `old-disk-after-restore` | A free-text key needs a reconciliation | `TestDiskWithLostBlocksThatReturnsAfterARestoreChangesNothing` expects exact IDs. `TestDiskOfAbandonedHistoryIsSetAside` has the forced and the restarted variants |
| `replace-keeps-old-disk` | The same, and other hosts need `ledger finish-restore` | `TestReplicaThatMovesBackAfterARestoreDoesNotUseItsLostBlocks` also requires the empty start |
| `served-before-restore-revision` | Other hosts need `ledger finish-restore` | `TestWaitingCopiesNeedThePermitOfTheirRestore` and `TestNewHostsDoNotUseARestoreAgain`, each with and without the revision: nothing serves before the permit |

These Go tests changed.

| Before | After |
|---|---|
| `TestKnownIssueNewHostsUseARestoreAgain` | `TestNewHostsDoNotUseARestoreAgain` |
| `TestBackupThatWasRestoredBeforeNeedsAnotherRestore` | Its copy of `run/` now has the unused permit |
| `TestKnownIssueSequencerWithAnOmittedHandoverKeepsServing` | `TestSequencerWithAnOmittedHandoverStops`, which also restores the ledger |
| `TestRemedyOfHealthEndsTheForkOfAnOmittedHandover` | `TestRemedyOfHealthEndsTheForkOfALostHandover`. That handover is final, and the test also checks that the replaced key stops nothing |
| TypeScript's "replaced operators cannot omit their handover" | `branches.json` |
| Two tests that count the revisions after a rotation | They expect its confirmation too |
| `TestKnownIssueCopyFromBeforeTheFirstStartReusesIDs` | `TestCopyFromBeforeTheFirstStartServesOnlyAfterARestore`, and `TestKnownIssueFirstBundleThatIsInstalledTwiceInADayReusesIDs` for the rest |
| `TestKnownIssueReconciliationAdmitsAResendAfterARestoreWithSlowClocks` | `TestReconciliationAdmitsNoResendAfterARestoreWithSlowClocks` |
| Three gateway tests that admit an unscoped transaction after a reconciliation | They rotate the client first, and expect the refusal until then |
