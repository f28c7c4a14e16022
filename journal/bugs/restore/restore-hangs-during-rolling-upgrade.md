# A restore waited without a reason while its replicas ran different releases

**Found by** a model tester (restores).

**Symptom.** Two replicas of four ran ea271bc, and one of them led. The others stayed `recovering`. `health` advised `up`, which never returned, and `restart --rolling` refused to stop a member.

**Cause.** A replica follows the leader of a restored history only after that leader has compared their logs, which ea271bc cannot do.

**Fix.** `health` reports `mixed_releases`, and names the replicas to upgrade with `down` and `up`. The restore then completes; it did so before, but nothing said it.

**Rejected by reading.** Following without the comparison brings back [the overwrite](old-disk-overwrites-restored-ledger.md). `ledger restore` cannot refuse, because the restored replicas are down and
it cannot know their binaries.

**Limit.** A replica of ea271bc does not drop [uncommitted blocks](../consensus/kj1-uncommitted-block-applied.md), so upgrade the restored replicas before they start.

**Test.** `TestRestoreDuringARollingUpgradeEndsWithTheUpgrade`.

**Cost.** None.

**A second wait.** That test failed 2 of 14 runs. If a replica of ea271bc joins before the others have truncated their logs, it keeps its old term, and they wait for its truncation without a leader.
`health` now names that wait too (`TestDiagnose`). The test then passed 36 of 36 runs.
