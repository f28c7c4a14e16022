# A second restore from a newer backup hid a gap of the archive

**Found by** a model tester (the archive). A regression since ea271bc.

**Symptom.** After restores from an older and then a newer backup of incarnation 0, the archive lacked 6 of 10 messages and reported no gap. A complete archive reported one.

**Cause.** The newer backup applies both restore revisions, in separate blocks. `BackupHistoryNext` thus named incarnation 1, whose records that backup never had.

**Fix.** A restore keeps `BackupHistoryNext` if the history has not grown since the previous one. If that was under rules version 2, the last record gives the incarnation.
The archiver saves the index in every new directory. It and the lookups derive the common prefix of any two incarnations from all start files.

**Rejected by argument.** The ledger's change alone reports a false gap if incarnation 1 was archived and incarnation 0 was not.

**Tests.** `TestBackupHistoryNextSkipsAnIncarnationWithoutRecords`, `TestBackupHistoryNextSkipsARestoreOfRulesVersion2`, `TestDirectoryInheritsExactlyTheCommonPrefix`.

**Cost.** The state of rules version 3 differs after a second restore. A lookup that meets skipped records lists the earlier directories, reads the first record of each and may scan its last segment.
