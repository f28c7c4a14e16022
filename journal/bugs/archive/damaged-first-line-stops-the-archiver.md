# A damaged first line of a segment stopped the archiver

**Found by** a model tester (the archive), under rules version 3. It was listed as a lead, and had no test.

**Symptom.** After one flipped bit in the first line of the active segment, or of one without an index, `archive` exited 1 at every start. The ledger's history then grew towards 64 times its quota.

**Cause.** Every unexpected first line was taken for a possible later format.

**Fix.** The line is a constant, so the archiver writes it again and warns. The frames behind it have their own checksums, and their damage is handled as before.
A line that names a later version is still refused, and that file is not changed. So is one whose damage yields such a line; the error quotes it.

**Rejected by reading.** Starting a new segment would leave the intact records to the byte-wise search of each lookup, and report them as a gap.

**Tests.** `TestWriterContinuesASegmentWithADamagedFirstLine` and `TestWriterIndexesAnEarlierSegmentWithADamagedFirstLine` failed without the fix. `TestDamagedHeaderHidesNoLaterProof` now runs the archiver on the damaged file.

**Cost.** One more read of 18 bytes per ledger and start.
