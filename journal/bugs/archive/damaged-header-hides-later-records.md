# A damaged header hid the later records of an archive segment

**Found by** a model tester (the operator's tools).

**Symptom.** One flipped bit in a frame's header, or in the file's first line, made `proof --archive` fail for every later record of a segment without
an index.

**Cause.** A scan finds each frame by the length of the one before.

**Fix.** A lookup that met damage and found nothing searches those segments byte by byte for intact frames. A payload can imitate a frame, so a result
counts only if its proof verifies, and the writer never uses one.

**Limits.** The archiver's gap report still counts such records as missing if the ledger has pruned them. Their proofs work.

**Tests.** `TestDamagedHeaderHidesNoLaterProof` on real processes, which failed without the fix, and `TestRecordsAfterADamagedFrameHeaderAreSalvaged`.

**Cost.** A failed lookup in an archive with a gap or damage reads each segment without an index, and the last one, a second time.
