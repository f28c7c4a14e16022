# Watchers skipped claims after the receiver's restore

Found by a model tester (restore).

**Symptom.** After a restore of the receiver, a false claim that 64 others followed before the watchers' first read was never challenged.

**Cause.** The watcher kept its index into the claim log, which had gone back with the backup, and read only 64 entries again at a leader change. By reading, an index can
also get another entry under one leader: the log shows admitted claims, which their block may refuse.

**Fix.** The watcher reads the whole log again after every leader change and revision. Each page starts with the last entry that it read, and a difference restarts it too.

**Tests.** `TestRestoreOfTheReceiverMaturesNoChallengedClaim`, `TestCursorMissesNoEntryOfALogThatChanges`.

**Cost.** One query per 512 undelivered claims, per watcher and link, at a leader change, and twice that at a revision.
