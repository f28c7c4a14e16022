# A snapshot deleted a returned disk

**Found by** a model tester (log comparison), by reading.

**Symptom.** In a simulated group, a disk with lost blocks returned to a rolled-back ledger that had served without a restore. A snapshot replaced it,
and nothing was set aside.

**Cause.** The logs were compared only for an append that Raft would accept. This follower rejected the first one, and the leader's next index was
before its base.

**Fix.** Before its first rejection, a follower has the leader compare its last proven entry. A log that ends before the leader's base with a later
term than the base's differs too.

**Second fix.** Any other disk whose proven entries the leader had compacted still looked like that of a lagging follower. The state now has a pair with,
for each term, the time of its first block and the height of its last. The time tells apart two leaders of a reused term, and the height shows a backup from
the middle of a term. Unless the sender has accepted its log, a follower sets its data aside if the snapshot's pair does not cover its last committed block.
The pair is outside the gateway's keys and its digest, and ea271bc stores and transfers it like any other.

**Rejected by reading.** Keeping every replaced generation is unbounded. Keeping the last few costs each lagging follower those copies, and later snapshots
evict the one that matters. ea271bc could not install a snapshot with the record in its metadata.

**Not covered.** As for an append, a block counts only if the disk has recorded its commit.

**Tests.** `TestSnapshotDoesNotDeleteAReturnedDisk` failed in all 4 seeds before the first fix. `TestSnapshotKeepsLostBlocksBeforeTheLeadersBase` failed in all
16 before the second, and so did `TestSnapshotKeepsDataWithoutTermSpans`. `TestSnapshotDeletesTheDataOfALaggingFollower` guards the disk use.

**Cost.** One more round trip before a lagging follower catches up with a leader. Each state commit writes about 10 to 20 bytes per term, for at most 1,024 terms.
A snapshot sets intact data aside if the follower is further behind than that, or if an earlier release applied blocks of the follower's last term on either side.
During an upgrade, that is at most one generation per start of the follower or change of the leader.
