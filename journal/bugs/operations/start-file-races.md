# Two races of the start file caused false gaps

**Found by** a model developer, who searched for the cause of [one failed run of a script](../archive/start-file-hides-archive-gap.md).

| Race | Symptom | Fix |
|---|---|---|
| A restored ledger prunes up to the backup's cursor until the archiver's first cursor write. The archiver consulted the earlier directory only before its first segment | A permanent gap for archived records. On real processes, with the archiver killed at its first segment: 3 of 3 runs, and 0 of 3 with the fix | Each skip consults the earlier directory and writes a start file. A lookup checks all of them |
| A lookup listed the start files before the segments, which the archiver writes in the same order | A false gap in one concurrent lookup | It lists the segments first |

Neither race hides a gap, so neither is shown to explain that run. A reconstruction of the script passed 32 of 32 runs, both without and with these fixes.

**Tests.** `TestBackupRecordsThatArePrunedAfterTheFirstSegmentAreNoGap`, `TestLookupConcurrentWithANewStartFileReportsNoGap`. The second failed 10 of 10 runs with only the first fix.

**Cost.** One scan of a segment for each further start file that a lookup passes.
