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

**Not covered.** A copy that keeps running does not poll. One that got its state as a snapshot of the waiting leader compares only indices, and misses a survivor that is ahead by fewer entries than the copies wrote while they waited.
In both cases the survivor's data is set aside, and the restore prints the height from which it continues.
`TestKnownIssueRunningCopyHidesASurvivor` and `TestKnownIssueSnapshotOfAWaitingLeaderHidesASurvivor` show them. The state's term spans could replace the indices, but they have heights, which the poll's answer lacks. That was not built.

**Tests.** `TestCopiesThatHaveRunDoNotHideASurvivor` failed for all three remedies without the fix. `TestRestoreContinuesFromASurvivorThatReturnsAfterCopiesHaveRun` has real processes.

**Cost.** Those replicas get the survivor's state over the network.
