# A backup did not repair an archive segment

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** The archiver kept a damaged segment and said that a backup can repair it. After that repair, `proof --archive` still did not find the record. The tester's
script is lost; this is the case that its name led to.

**Cause.** The archiver sealed the segment with an index of its intact records, and lookups trusted that index for good.

**Fix.** A damaged segment gets no index, so lookups scan it, and the first start after the repair indexes it. A lookup also scans a segment whose index skips records or
ends before the next segment.

**Not fixed.** An index that ea271bc wrote for a damaged segment still hides a record that was the first or last of its stream there. Deleting that index repairs it.

**Tests.** `TestBackupRepairsASealedSegment`, `TestIndexWithoutSomeRecordsIsIgnored`.

**Cost.** A lookup reads up to 64 MiB for each damaged segment and each gap that it passes.
