# Records that were archived after their backup are reported as pruned

**Found by** a model tester (the archive). A regression of af0f85a.

**Symptom.** After two restores and `archive detach`, a complete archive reported 7 records as missing.

**Cause.** The ledger infers from its backup's cursor that no record of incarnation 1 is archived, and reports only the first backup's end. The archiver can run after the backup.

**Fix, in part.** While the ledger retains an archived record, [a comparison](second-restore-after-upgrade-causes-false-gap.md) finds the directory: `TestEqualRecordInAnEarlierDirectoryPreventsAFalseGap`.

**Not fixed.** The original script prunes all of them, and still fails: `TestKnownIssueRecordsArchivedAfterTheirBackupCauseAFalseGap`. With a shorter backup, the archiver gets the same
indexes and the gap is true, so it cannot inherit. The ledger would have to report both backups' ends, which changes its state and the API. That was not tried.
