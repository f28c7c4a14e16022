# A damaged first line of a segment stopped the archiver

**Found by** a model tester (the archive), under rules version 3. It was listed as a lead, and had no test.

**Symptom.** After one flipped bit in the first line of the active segment, or of one without an index, `archive` exited 1 at every start. The ledger's history then grew towards 64 times its quota.

**Cause.** Every unexpected first line was taken for a possible later format.

**Fix.** The line is a constant, so the archiver writes it again and warns. The frames behind it have their own checksums, and their damage is handled as before.
A line that names a later version is still refused, and that file is not changed. So is one whose damage yields such a line; the error quotes it.

**Rejected by reading.** Starting a new segment would leave the intact records to the byte-wise search of each lookup, and report them as a gap.

**Tests.** `TestWriterContinuesASegmentWithADamagedFirstLine` and `TestWriterIndexesAnEarlierSegmentWithADamagedFirstLine` failed without the fix. `TestDamagedHeaderHidesNoLaterProof` now runs the archiver on the damaged file.

**Cost.** One more read of 18 bytes per ledger and start.

**Regression.** A model tester (recent fixes) emptied the last segment after the ledger had pruned its records. The repair completed the line, so the scan saw a clean end, and neither the archiver nor a lookup named the file or a backup.
A file that is truncated within the line is now damaged at offset 0, and is written again only if the ledger still has its records (`TestSegmentShorterThanItsFirstLineIsDamagedUntilABackupRepairsIt`).
Comparing the end with the synced index in `openWriter` was rejected by reading: the next start would index the file, and no lookup would name it. A cut exactly between two frames is still reported only as missing records.
