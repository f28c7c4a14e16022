# After a restore, log cursors skipped entries

**Found by.** A model tester (restore).

**Symptom.** A reader of the refusal log resumed with a cursor of a lost block, and never got the new incarnation's first entries. The event log and
the history had the same fault.

**Cause.** Only the inbox was renumbered at a restore.

**Rejected.** A jump in the indices after the backup's last entry: every reader that subtracts two indices would have to know of it.

**Fix.** Under rules version 3 a restore adds the incarnation's offset to the indices of all three logs, so an earlier cursor gives `pruned`. An
archive commit with an earlier index moves nothing, and an audit that follows a log across a restore reports a gap.

**Test.** `TestRestoreMovesEveryLogAboveTheCursorsOfLostBlocks`, `TestRenumberedLogIsAGapOnlyIfItWasFollowedBeforeTheRestore`.

**Cost.** A reader sees the backup's retained entries again. An event record holds its index without the offset; the Go SDK replaces it.

**The tester's control has a race.** It reads the log twice after `chaos forge`, and counts an entry that only the second read has as skipped. When that command resumes the link,
the last batch arrives twice, and the repeat's `duplicate_batch` entry can become final between the reads. In the three failures whose entry was printed, it was that one, with the next index.
The control failed 2 of 17 runs on ea271bc and 1 of 15 on this release at the same time, and 11 of 16 in an earlier series on this release. No cursor skipped an entry.
