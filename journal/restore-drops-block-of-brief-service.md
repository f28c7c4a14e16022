# A restore can drop the blocks of a leader that failed at the start of its service

**Found by** the simulator (seed 160 at commit 95d6ff7, `digest_mismatch`).

**Symptom.** A leader's wait for witnesses ended, and it failed 50 ms later. Its successor waited again, and the restore then dropped the first
leader's last block. In that seed nobody had seen the block. A simulated group shows it for a confirmed transaction, in 10 of 12 seeds.

**Cause.** It is a side effect of [dropping unproven blocks](start-before-restore-keeps-uncommitted-block.md). A follower asks every 500 ms whether
its leader serves. If it has learned neither that nor the block's commit, it cannot tell the block from an uncommitted one of the time before the
rollback.

**Not fixed.** That fix stays, because the double execution that it prevents is worse and needs no such timing. The simulator has no exemption for
this, so a rare seed fails. Nothing was built. By reading: a notice from the leader that it serves could come from a suspended leader of the lost
history; trusting every block that an unrecorded follower accepted would reopen the double execution for a survivor that was cut off just after its
start. Left to try: members report to the successor what they acknowledged in the block's own term, as they do in a poll.

**Test.** `TestKnownIssueRestoreDropsTheBlockOfALeaderThatFailedAtItsStart`, which is expected to fail.
