# A restore dropped the blocks of a leader that failed at the start of its service

**Found by** the simulator (seed 160 at commit 95d6ff7, `digest_mismatch`).

**Symptom.** A leader's wait for witnesses ended, and it failed 50 ms later. Its successor waited again, and the restore then dropped the first
leader's last block. In that seed nobody had seen the block. A simulated group showed it for a confirmed transaction.

**Cause.** It was a side effect of [dropping unproven blocks](start-before-restore-keeps-uncommitted-block.md). A follower asks every 500 ms whether
its leader serves. If it has learned neither that nor the block's commit, it cannot tell the block from an uncommitted one of the time before the
rollback. A group with too few reachable followers to spare a successor the wait stays in that condition.

**Fix.** Followers tell their leader when they have recorded its service. Until enough have, the leader applies a block only after an entry that it
proposed after the block's commit is committed too. That entry's write stores the proven index on a majority, so the block also survives the loss of
the leader's disk. In that condition a new leader serves only after the first such entry, because its reads show the blocks of earlier terms.
A leader that steps down in between answers `unavailable`.

**Rejected by reading.** Members could report to the successor what they acknowledged in the block's own term. But rolled-back followers also
acknowledge the blocks of a suspended leader of the lost history, and a lost disk takes its report with it. The second round for every block would
double an idle ledger's log writes.

**Not covered.** A follower applies a final block as soon as it knows of the commit. By reading, a restore can drop a block that only such a follower
has shown, if it and the leader both crash before their next log write ends.

**Tests.** `TestRestoreKeepsTheConfirmedBlockOfALeaderThatFailedAtItsStart` failed in 24 of 96 seeds before the fix, and
`TestRestoreKeepsTheEarlierBlocksThatALeaderHasServed` in all 8. `TestLeaderProposesNoBarrierOnceItsFollowersRun` guards the cost.
Simulator seed 2296 [had another cause](../../reviews/failing-seeds.md).

**Cost.** Up to two more replication rounds between a block's commit and its application, which overlap the finality delay, and before a new leader
serves. That applies after a majority's restart until the followers have reported, while too many followers have an earlier release, and while
two of five or three of seven members are down.
