# Two restores without an archiver run caused a false gap

**Found by** a model tester (the operator's tools).

**Symptom.** The archiver and lookups reported pruned records as missing, although the directory of incarnation 0 had them.

**Cause.** The ledger reports only its last backup's position, and that backup's incarnation had no directory.

**First fix.** The archiver reads the checkpoint of the oldest retained record. The incarnation that wrote it had all its predecessors, so that incarnation's
directory covers them as far as it reaches. The start file names it, and each lookup checks it again.

**Second fix.** The false gap remained if the ledger retained no record of an archived incarnation. A restore now keeps the earlier `BackupHistoryNext` while the archive cursor has
not passed it, or [the history has not grown](newer-backup-hides-archive-gap.md). `TestBackupHistoryNextSkipsAnIncarnationWithoutArchivedRecords` and
`TestUnarchivedIncarnationCausesNoGapAfterAllArchivedRecordsArePruned` show it.

**Not fixed.** The ledger reports one index. If it prunes without a cursor after two restores, the reported range can still include archived records. That needs one index per incarnation in the API.

**Test.** `TestTwoRestoresWithoutAnArchiverRunCauseOnlyTrueGaps`, which also requires the gaps of lost segments and of an outdated archive. The original script passes.

**Cost.** After two restores, a start of the archiver can read one more record and scan two more segments.
