# A restore under rules version 2 caused a false gap

**Found by** a model tester (the archive).

**Symptom.** After a restore with ea271bc and an upgrade, the archiver and lookups reported archived records as pruned.

**Cause.** Rules version 2 does not save `BackupHistoryNext`, and the archiver then used no other evidence.

**Fix, in part.** The incarnation that wrote the ledger's oldest retained record, or a directory's first record, had all its predecessors. Its directory covers them as far as it reaches.

**Not fixed.** If the ledger has pruned every record of the backup, nothing says where the backup ended. The earlier directory may then have the records of lost blocks at those
positions, so the gap is reported: `TestKnownIssueRestoreOfRulesVersion2CausesAFalseGap`.

**Test.** `TestDirectoryInheritsExactlyTheCommonPrefix`. The original script passes.

**Cost.** The archiver's start can read one more record.
