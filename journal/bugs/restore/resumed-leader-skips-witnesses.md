# A leader that resumed after its peers' restore served the old incarnation

**Found by** a model tester (restore), on d6840f4.

**Symptom.** The leader was suspended while the others confirmed a payment, lost their disks and were restored. It then reused the payment's ID, and the payment's key executed again.

**Cause.** The backups had its term, so the peers followed it without an election, and only a new leader checked for a restarted majority. Its answer "current" also made them ignore the restore, so that a cut-off survivor granted a refunded loan (cut-off-survivor-cancels-restore-truncation).

**Fix.**

- A leader ignores a follower that has started until members that kept running, one of every majority, have answered in its term. Without them it steps down, and the next leader waits for the witnesses.
- A follower no longer records the members as running when it applies a block, which may be older than their start. It uses a confirmed read.
- A recovering majority prepares the restore despite current members, and tells those to drop what they have not applied. The resumed leader would otherwise win with the sends that it had just admitted.

**Rejected.** Stepping down once a majority has new incarnations: in a group of five, one restored member and one that lagged with the leader can commit before it hears of the others.

**Test.** `TestLeaderThatResumesAfterTheRollbackOfItsPeersSavesNothing`.

**Cost.** One more heartbeat per start of a member, and a new kind of frame.

**Limit.** Without the restore, the sends that it admits before it steps down are never confirmed, but are [applied before the stop](../consensus/kj1-uncommitted-block-applied.md).
