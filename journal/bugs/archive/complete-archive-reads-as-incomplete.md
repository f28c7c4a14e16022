# A complete archive read as incomplete after a restore

**Found by** a model tester (the operator's tools).

**Symptom.** After the restore of a ledger that had pruned archived records, the lookup of an undecided ID reported those records as missing.

**Cause.** The archiver skips the records that the earlier incarnation's directory has. The reader expected each incarnation to start at its first
index.

**Fix.** The archiver saves the index at which the directory starts, as an empty file. It also rebuilds the indexes of earlier incarnations, which
that tester noticed by reading.

**Not covered.** A directory that an earlier build started has no such file. After two restores without a run of the archiver between them, the first
backup's position is unknown, so the archiver and lookups [can report a gap that does not exist](unarchived-incarnation-causes-false-gap.md). The file at first [hid a real gap](start-file-hides-archive-gap.md).

**Tests.** `TestRecordsThatARestoredLedgerPrunedAreAGapUnlessTheyAreTheBackups`, `TestIndexOfAnEarlierIncarnationIsRebuilt`.

**Cost.** One more directory listing per lookup.
