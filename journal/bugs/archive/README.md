# Bugs: the archive

The open ones are in [known issues](../../../README.md#known-issues). The second column has one Go test that the report names.

| Report | Test |
|---|---|
| [A restore removed the archive cursor, and the gap was not reported](archive-hole-not-reported.md) | `TestRestoredLedgerWithoutAnArchiveCursorKeepsItsHistoryForAnArchiver` |
| [The archiver's repair of one bit deleted intact records](archive-repair-deletes-intact-records.md) | `TestInterruptedRepairKeepsIntactRecords` |
| [A backup did not repair an archive segment](archive-repair-keeps-stale-index.md) | `TestBackupRepairsASealedSegment` |
| [A damaged revision stopped the archiver for good](archive-revision-damage-blocks-proofs.md) | `TestArchiverRepairsItsRevisions` |
| [An archive directory without segments reported no gap](archive-without-segments-reports-no-gap.md) | `TestLookupDistinguishesLostSegmentsFromAnEmptyHistory` |
| [The archiver exited when its client was rotated](archiver-exits-after-client-rotation.md) | `TestFollowingArchiverOutlivesClientRotations` |
| [The archiver exited at a restore if the archive had moved since the backup](archiver-exits-at-restore.md) | `TestRestoreKeepsTheArchiveCursorAndForgetsItsOwner` |
| [A complete archive read as incomplete after a restore](complete-archive-reads-as-incomplete.md) | `TestIndexOfAnEarlierIncarnationIsRebuilt` |
| [A damaged header hid the later records of an archive segment](damaged-header-hides-later-records.md) | `TestDamagedHeaderHidesNoLaterProof` |
| [A damaged segment blocked the proofs of later segments](damaged-segment-blocks-later-proofs.md) | `TestUnreadableSegmentDoesNotHideLaterOnes` |
| [Records that were archived after their backup are reported as pruned](detach-after-second-restore-causes-false-gap.md) | `TestEqualRecordInAnEarlierDirectoryPreventsAFalseGap` |
| [The loss of an earlier incarnation's segments was not reported](earlier-incarnation-without-segments-reports-no-gap.md) |  |
| [An incomplete frame before a restore was reported permanently](incomplete-frame-before-restore-causes-false-gap.md) |  |
| [A rollback without a restore hid a gap of the archive](late-restore-hides-archive-gap.md) | `TestArchiverExitsAfterARollbackThatReusesIndices` |
| [A second restore from a newer backup hid a gap of the archive](newer-backup-hides-archive-gap.md) |  |
| [An empty history that a release had archived read as incomplete](released-empty-archive-reads-as-incomplete.md) | `TestEmptyHistoryOfAnEarlierReleaseIsNoDefect` |
| [Every restart added a log segment](restart-leaks-log-segment.md) | `TestRestartsDoNotGrowTheLog` |
| [A restore under rules version 2 caused a false gap](restore-before-upgrade-causes-false-gap.md) |  |
| [A restore after the upgrade reported archived records as pruned](second-restore-after-upgrade-causes-false-gap.md) | `TestEqualRecordInAnEarlierDirectoryPreventsAFalseGap` |
| [The start file hid a gap of the archive](start-file-hides-archive-gap.md) | `TestLostRecordsOfAnEarlierIncarnationAreAGap` |
| [A restore never ended if a source installed the ledger and its restore in one block](stream-ends-never-recorded.md) | `TestStreamEndsAreRecordedForALedgerThatIsAddedAndRestoredInOneBlock` |
| [Two restores without an archiver run caused a false gap](unarchived-incarnation-causes-false-gap.md) | `TestUnarchivedIncarnationCausesNoGapAfterAllArchivedRecordsArePruned` |
| [The upgrade steps left the archiver of ea271bc running](upgrade-leaves-old-archiver.md) |  |
| [The archiver stalled on a large record, on many revisions and on a certificate](archiver-stalls-in-silence.md) | `TestStreamWhoseBytesArriveIsNotSilent` |
| [A damaged first line of a segment stopped the archiver](damaged-first-line-stops-the-archiver.md) | `TestWriterContinuesASegmentWithADamagedFirstLine` |
