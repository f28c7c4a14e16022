# An empty history that a release had archived read as incomplete

**Found by** a model tester (the archive). A regression of [an earlier fix](archive-without-segments-reports-no-gap.md).

**Symptom.** A lookup in a complete archive of ea271bc or 2c549c8 reported a directory without segments.

**Cause.** The reader expected the empty segment that only the new archiver writes.

**Fix.** The archiver writes a file in `markers/` once a directory has a segment. A lookup reports only a marked directory without one.

**Test.** `TestEmptyHistoryOfAnEarlierReleaseIsNoDefect`.

**Cost.** One empty file per ledger and incarnation. In an archive that only a release has written, the loss of all segments stays undetected, as in that release.
