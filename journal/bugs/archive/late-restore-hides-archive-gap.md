# A rollback without a restore hid a gap of the archive

**Found by** a model tester (the archive). The missing report was a regression since ea271bc.

**Symptom.** All ledgers started from old disks and reused history indices. The archiver skipped 5 new records and moved the cursor past them. After a later restore, it reported no gap.

**Cause.** It compared only indices, and assumed that an incarnation has one history.

**Fix.** It compares the checkpoint of the last overlapping record before each copy, and that of the previous record after a pause of the stream, which reconnects without an error.
If they differ, it saves a fork marker and exits. After a restore, it compares the oldest retained record with each earlier directory's, and saves a match file or a fork marker.
After a fork marker, only a match file lets a directory inherit from the incarnations up to the marker's.

**Rejected by argument.** A marker whenever the ledger is behind the archive: most rollbacks add no record, and would cause a false gap.

**Not fixed.** Without an overlapping record there is nothing to compare: `TestKnownIssueRollbackWithoutAnOverlappingRecordHidesAGap`. A record would need its predecessor's digest.
By reading, a cursor write that is pending during the rollback can still pass reused indices, because it carries no digest either.

**Tests.** `TestArchiverExitsAfterARollbackThatReusesIndices`, `TestRestoreAfterARollbackReportsThePrunedRecords`, `TestForkMarkerInvalidatesStartFileAndFirstRecord`. Both original scripts pass.

**Cost.** Each start or retry scans the last segment once more and reads one record. So does, without the scan, each record that follows a pause of 500 ms.
After a fork, the reported gap can include the common records: `TestKnownIssueRollbackBeforeARestoreCausesAFalseGap`.
