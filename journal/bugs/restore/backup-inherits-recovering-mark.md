# A backup counted as an empty disk

**Found by** a model tester (restores), in the fix for last-copy-erased.

**Symptom.** Replicas started on empty directories, and then got their backups with `cp -a`. The ledger stayed `recovering`.

**Cause.** Both generations had the number 1, so the copy merged them, and the backup inherited the mark `RECOVERING`.

**Fix.** An empty directory's first generation is numbered with the time in milliseconds. Binding only the mark to its log would have left the files
of two databases merged.

**Test.** `TestBackupCopiedOverAStartedEmptyDirectoryIsIntact`.

**Cost.** None. Earlier releases read such numbers too.
