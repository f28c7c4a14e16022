# A restore removed the archive cursor, and the gap was not reported

**Found by.** A model tester (restore).

**Symptom.** Nine executed messages were neither in the history nor in the archive, and `archive` exited 0 without a gap.

**Cause.** The backup was from before the archiver's first run, so the ledger pruned to its quota. The archiver took a lost block's record with the
same index as the pruned one.

**Failed attempt.** Reporting the gap alone was honest, but the messages were still lost.

**Fix.** Under rules version 3 a restored ledger without a cursor keeps up to 64 times its quota for 24 hours, or until `archive` or `archive detach`.
It also reports where the backup's history ended, and the archiver skips only records before that without a gap.

**Test.** `TestRestoredLedgerWithoutAnArchiveCursorKeepsItsHistoryForAnArchiver`,
`TestRecordsThatARestoredLedgerPrunedAreAGapUnlessTheyAreTheBackups`.

**Cost.** Up to 8 GiB of disk per replica for a day, at the default quota. After a restore under version 2, pruned records of the backup are reported
as a gap even if they are archived.
