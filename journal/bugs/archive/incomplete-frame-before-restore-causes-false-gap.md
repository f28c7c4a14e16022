# An incomplete frame before a restore was reported permanently

**Found by** a model tester (the archive).

**Symptom.** The archiver exited in a short write, and the ledger was restored. Failed lookups then reported damage, although the new directory had every record.

**Cause.** The archiver repairs only the current incarnation's directory.

**Fix, in part.** After a failed write, the archiver truncates the segment to its last complete frame before it exits.

**Not fixed.** A crash during a write still leaves the frame: `TestKnownIssueIncompleteFrameBeforeARestoreStaysADefect`. A longer segment that was cut at that byte is identical, and
has lost the only copy of the lost blocks' records. A later truncation would hide that loss, so it was rejected by argument.

**Test.** `TestShortWriteLeavesNoIncompleteFrame`. The original script passes.

**Cost.** None.
