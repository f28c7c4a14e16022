# Review of the tests that the rule for copied disks changed

A model that wrote none of that change compared each test with its predecessor. [copied-disks.md](../decisions/copied-disks.md) has the design.

| Test | Change | Verdict |
|---|---|---|
| `TestRestoreEndsTheWaitOfTwoLedgersForEachOther`, `TestRollbackIsDetectedWhenASkippedWitnessReturns`, `TestSourceRestoredFromOneBackupReportsNoFalseExecution`, `loseFinalBlocks`, `saveBackup` | They delete `ORIGIN` after the copy | As strict. No assertion changed, and the witnesses still have to find the rollback |
| The reproducer of "verdict of another message" | The same one line | As strict |
| `TestKnownIssueRollbackOfEveryLedgerReusesIDs` | Renamed for volume snapshots | As strict. `TestCopiesOfEveryLedgerDoNotServe` covers file copies |
| `TestKnownIssueLaterBatchesEvictALostBatch` | Deleted | Its one passing check, a stop after 4 batches with long pauses, moved to `TestBatchesAfterShorterPausesDoNotEvictALostBatch` |
| `TestKnownIssueLostBatchThatArrivesAfterAMinuteDoesNotStopTheLedger` | Replaced by `TestCopiesDoNotServeWhileARelayerHoldsALostBatch` | A check was lost: no message gets another's verdict when the lost batch arrives after two minutes. Snapshots can still reach that state, so it is back as `TestLostBatchThatArrivesAfterAMinuteGivesNoForeignVerdict` |
| The three cases of `test/knownbugs` in which a forgery, a revocation or a dismissal hides a lost block | Replaced by `TestCopiesDoNotServeAfterTheEvidenceIsDismissed` | Enough for file copies, whose wait reads no evidence. They were expected failures, so they guarded nothing. For volume snapshots the three holes remain, and have no test of their own |
| `checkUp`, and the type assertions in `datadir` | Mechanical | As strict |
| `TestBackupThatWasRestoredBeforeNeedsAnotherRestore` | Stops the relayers earlier | Stricter: no witness can stop the ledger in place of the rule |
