# Copies that had run won the election against a newer surviving disk

**Found by** a model developer (backups), on real processes.

**Symptom.** Old copies were started once on all replicas, and stopped. One replica then got its own disk back, with a further executed message. The restore continued from the copies, and so did a forced recovery.

**Cause.** Waiting copies elect a leader in an unverified term, which is above every term of the survivor. Raft prefers the log with the later last term, although those entries have no service block.

**Fix.** A poll's answer comes with the position of the member's [last proven service block](restore-drops-last-block-of-copies.md). A starting replica whose log ends in an unverified term, and whose earlier entries
end before that position, sets its data aside. Its empty disk counts as a copy while the poll has the survivor's log, so the group still needs its restore.

| Option that lost | Why |
|---|---|
| Never prove the entries of an unverified term, so that the restore drops them | It misses a forced recovery and a start before the restore, and the disks of 54749450 have stored those entries in their states |
| Truncate those entries instead of setting the disk aside | The same states cannot be undone |

A model tester (restore) then found three more ways to lose 100 to 220 messages of a survivor:

| Case | Cause | Fix | Test |
|---|---|---|---|
| A copy had a snapshot of a leader that waited in the restore's history | The comparison required the survivor's history | It uses the last verified term of the state's spans | `TestSnapshotDuringARestoreDoesNotHideASurvivor` |
| The survivor had recovered by a snapshot, and no service block followed | It reported no position | It also reports its log's base. That may have no service block, so it proves no entry of a peer, and counts only against unverified terms | `TestCopiesThatHaveRunDoNotHideASurvivorWithAnEmptyLog` |
| Volume snapshots had waited for a witness | They wait in an ordinary term | Entries without service blocks do not count against a service block of their history, with or without a restore. Without a rollback, no log is ahead of a committed entry that it lacks | `TestVolumeSnapshotsThatHaveWaitedDoNotHideASurvivor` |

Term spans alone cannot replace the log here: they do not tell a service block from a waiting one in an ordinary term, and their format is released.
For the same reason, `ledger restore --from` counts the blocks that volume snapshots have added while they waited (`TestKnownIssueWaitingBlocksOfVolumeSnapshotsCountAsServed`). A second key in the state would fix that, and was not tried.

**Not covered.** A copy that keeps running does not poll. One that got its state as a snapshot of the waiting leader compares only indices, and misses a survivor that is ahead by fewer entries than the copies wrote while they waited.
Volume snapshots that have waited still win if they have compacted those entries, or if the survivor's log has no service block.
In these cases the survivor's data is set aside, and the restore prints the height from which it continues.
`TestKnownIssueRunningCopyHidesASurvivor` and `TestKnownIssueSnapshotOfAWaitingLeaderHidesASurvivor` show them. The state's term spans could replace the indices, but they have heights, which the poll's answer lacks. That was not built.

**Tests.** `TestCopiesThatHaveRunDoNotHideASurvivor` failed for all three remedies without the fix. `TestRestoreContinuesFromASurvivorThatReturnsAfterCopiesHaveRun` has real processes.

**Cost.** Those replicas get the survivor's state over the network.
