# An archive directory without segments reported no gap

**Found by** a model, which saw it once and listed it as a lead.

**Symptom.** After the newest directory lost all its segments, the lookup of an executed message answered as for an undecided one.

**Cause.** A lookup found a gap only before a segment. An empty history had no segment either.

**Fix.** The archiver creates a segment for an empty history too. A lookup reports a current incarnation whose directory is missing or has no segment.

**Rejected by argument.** The same rule for earlier incarnations would report one that was empty or never archived, for good. An index of the last segment does not prove
the loss of a later one, because the archiver writes it before it creates that segment.

**Tests.** `TestNewestDirectoryWithoutSegmentsIsADefect`, `TestLookupDistinguishesLostSegmentsFromAnEmptyHistory`.

**Cost.** An empty history that an earlier release has archived read as incomplete, until [a later fix](released-empty-archive-reads-as-incomplete.md).
