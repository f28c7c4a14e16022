# Two restores without an archiver run caused a false gap

**Found by** a model tester (the operator's tools).

**Symptom.** The archiver and lookups reported pruned records as missing, although the directory of incarnation 0 had them.

**Cause.** The ledger reports only its last backup's position, and that backup's incarnation had no directory.

**Fix, in part.** The archiver reads the checkpoint of the oldest retained record. The incarnation that wrote it had all its predecessors, so that incarnation's
directory covers them as far as it reaches. The start file names it, and each lookup checks it again.

**Not fixed.** If the ledger retains no record of an archived incarnation, the false gap remains. The case in `test/knownbugs` now shows that. Neither the end of a
directory nor the cursor is evidence: the directory may have the records of lost blocks, and another archive may have moved the cursor. The ledger would have to
keep the earlier `BackupHistoryNext` while it has a cursor that has not passed it. That changes the state of rules version 3, and was not tried.

**Test.** `TestTwoRestoresWithoutAnArchiverRunCauseOnlyTrueGaps`, which also requires the gaps of lost segments and of an outdated archive. The original script passes.

**Cost.** After two restores, a start of the archiver can read one more record and scan two more segments.
