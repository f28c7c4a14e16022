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

Term spans alone cannot replace the log here: they do not tell a service block from a waiting one in an ordinary term, and their format is released. Five cases therefore stayed open at first.
They have one cause, that the last service block was known only from the log, and one gap, that only a starting member heard of a survivor.

| Case | Fix | Test |
|---|---|---|
| A copy had a snapshot of the waiting leader, with more entries than the survivor | A second pair in the state has the last service block, and replaces the comparison of indices | `TestSnapshotOfAWaitingLeaderDoesNotHideASurvivor` |
| Volume snapshots had compacted their waiting entries | The same | `TestVolumeSnapshotsThatHaveCompactedOrRunDoNotHideASurvivor` |
| The survivor's log had no service block, against volume snapshots | It reports the block in that pair | The same |
| `ledger restore --from` counted the waiting blocks of volume snapshots, in steps 3 and 4 | Both use that pair | `TestWaitingBlocksOfVolumeSnapshotsDoNotCountAsServed` |
| One to three copies, or volume snapshots, kept running | A starting member sends its position before each poll, and a member whose term has not served compares it | `TestRunningCopiesDoNotHideASurvivor`, and the second test |

Each case failed without the fix. The pair has the state's height, because an earlier release keeps it without updating it.

**Not covered.** A state that an earlier release wrote last has no valid pair until its next service block, and is compared as before. A running member of such a release ignores the survivor.

**Tests.** `TestCopiesThatHaveRunDoNotHideASurvivor` failed for all three remedies without the fix. `TestRestoreContinuesFromASurvivorThatReturnsAfterCopiesHaveRun` has real processes.

**Cost.** Those replicas get the survivor's state over the network. Each state commit has one more pair of about 30 bytes, and each poll one more frame.
