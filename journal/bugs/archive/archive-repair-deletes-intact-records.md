# The archiver's repair of one bit deleted intact records

**Found by** a model tester (operator's tools), on 428c1a6 and ea271bc.

**Symptom.** One bit was flipped in the first record of the last segment. The next `archive` lost 8 to 13 of 33 sampled proofs for good, and exited 0.

**Cause.** The archiver truncated the segment if the ledger retained the records at that instant. They were behind the cursor, which never moves back, and the archiver's
own first cursor write made the block in which an idle ledger pruned them.

**Fix.** If any data follows the first damaged frame, the tail is durably saved in `damaged-HASH/` before the truncation. A lookup that finds nothing in the segments
reads the saved tails. The run's gap report leaves out their intact records.

**Rejected.** A fetched record may differ in size, since its certificate may, so it cannot overwrite the damaged one. A temporary copy that replaces the segment when it is
complete needs the segment's last index, which a damaged frame header hides.

**Limits.** If the repairing run is killed, the next one may report saved records
as a gap; their proofs work.

**Tests.** `TestInterruptedRepairKeepsIntactRecords`, `TestGapExcludesTheRecordsOfASavedTail`.

**Cost.** Up to one segment of disk space per repair, which stays. A lookup of an absent message scans it.
