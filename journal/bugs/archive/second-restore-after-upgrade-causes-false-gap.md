# A restore after the upgrade reported archived records as pruned

**Found by** a model tester (the archive). A regression of af0f85a.

**Symptom.** After a restore with ea271bc, an upgrade and a second restore, a complete archive reported 4 records as missing.

**Cause.** The ledger named incarnation 0, which wrote the records. Only the directory of incarnation 1 had them, and it had no start file.

**Fix.** The archiver [compares the oldest retained record](late-restore-hides-archive-gap.md) with each earlier directory's, and inherits from one that has it.

**Test.** `TestEqualRecordInAnEarlierDirectoryPreventsAFalseGap`. The original script passes. `TestDirectoryInheritsExactlyTheCommonPrefix` now also fails if `getStartIndex` is too high by one.

**Cost.** One segment scan per earlier incarnation when the ledger has pruned records that the current directory lacks.
