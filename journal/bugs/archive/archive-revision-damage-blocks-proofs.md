# A damaged revision stopped the archiver for good

**Found by** a model tester (the operator's tools).

**Symptom.** With one changed byte in an archived revision, every lookup failed, and the archiver exited with the remedy for a conflicting change.
Without the file of a restore's revision, lookups denied the later outcomes and named no defect.

**Cause.** The archiver took every difference for a fork. The reader visited only the incarnations that its registry had.

**Fix.** The archiver renames a revision that does not verify, and writes it again. A valid one that differs still stops it. The reader names the
remedy, and reports an incarnation whose revision is missing.

**Rejected.** Proofs from the revisions before the damaged one would silently omit later revocations.

**Tests.** `TestArchiverRepairsItsRevisions`, `TestIncarnationWithoutItsRevisionIsADefect`.

**Cost.** None without damage.
