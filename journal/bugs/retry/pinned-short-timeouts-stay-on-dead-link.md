# Pinned messages with a short timeout stayed on a dead link

**Found by** a model tester (record against promises), also on ea271bc.

**Symptom.** 371 of 400 messages with a pinned path and a timeout of 4 s expired, although a parallel link worked.

**Cause.** `avoidExpiredPath` skipped pinned groups. A pinned path names ledgers, not links.

**Fix.** The condition is removed. The search for a candidate already respects the pinned ledgers.

**Test.** `TestPinnedShortTimeoutLeavesADeadLinkForAParallelOne` fails without the fix.

**Cost.** One route search per timeout for a pinned group whose messages expire.
