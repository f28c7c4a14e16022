# The loss of an earlier incarnation's segments was not reported

**Found by** a model tester (the archive).

**Symptom.** The lookup of a lost block's message, whose segment was deleted, answered as for an undecided one.

**Cause.** Only the current incarnation was checked, because an earlier one without segments may never have been archived.

**Fix.** [The marker files](released-empty-archive-reads-as-incomplete.md) distinguish the two. The archiver also marks the earlier directories that a release wrote.

**Test.** `TestEarlierDirectoryThatHasLostItsSegmentsIsADefect`.

**Cost.** One `stat` per incarnation and lookup.
