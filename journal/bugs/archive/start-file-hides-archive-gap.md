# The start file hid a gap of the archive

**Found by** a model tester (the operator's tools). A regression of [an earlier fix](complete-archive-reads-as-incomplete.md).

**Symptom.** After the loss of an earlier incarnation's segment, the lookup of an executed message answered as for an undecided one, without a gap.

**Cause.** The reader trusted the `.start` file, which says only what the earlier directory had when it was written.

**Fix.** The file's name now identifies the backup's incarnation too, and a lookup checks how far that directory still reaches.

**Rejected by argument.** The end of any earlier directory is no evidence: one may have the records of lost blocks at those positions.

**Test.** `TestLostRecordsOfAnEarlierIncarnationAreAGap`. With the fix, the tester's script passed 45 of 46 runs. The output of the other was not kept, so
its cause is unknown. The script also fails if the ledger has not pruned the record, because the proof then succeeds.
A later search found [two races](../operations/start-file-races.md).

**Cost.** One more scan of a segment for each such file that a lookup passes.
