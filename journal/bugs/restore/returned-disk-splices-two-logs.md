# A returned disk's log was appended to other entries of the same term

**Found by** a model tester (ledger).

**Symptom.** A group started from backups, waited for its witness and appended fences. Then a complete disk returned and won the election. The followers kept their entries and appended
the rest of the lost blocks, so they applied a history that never existed. The intact replica exited with a different digest, keys returned other IDs, and executed messages read `failed`.

**Cause.** The group reuses the term of its lost blocks, and Raft compares only terms. The [earlier fix](disk-returns-before-restore.md) compared logs only on a stopped replica, only up to
its applied entry, only with a leader of another term, and only for 0.8 s.

**Fix.** Every follower holds the first append that it would accept from a leader, identified by term and process incarnation, until that leader has compared the last block that the terms
show as shared. On a difference the follower sets its data aside. There is no timeout: an even process incarnation marks a release that answers, and a leader of an earlier release is followed
at once. A different digest ends a replica only after its log is accepted.

**Not covered.** The terms alone decide under a leader of an earlier release. The state digests remain as a check. Logs without a block to compare [were fixed later](logs-spliced-at-the-base.md).

**Tests.** `TestReturnedLeaderDoesNotExtendOtherEntriesOfItsTerm`, `TestReturnedFollowerWithOtherEntriesOfTheLeadersTermIsSetAside`.

**Cost.** One round trip per election, and per start of a follower.
