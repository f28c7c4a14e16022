# A restore kept disks that were older than its backup

**Found by** a model tester (restore). Old copies of the disks were started once, and `ledger restore --from` then kept them, exited 0 and printed the backup's height.
50 of 100 executed messages were gone. The same followed an unfinished restore from an older file, and hosts that had an older file than the operator.

**Cause.** The command compared the last term and index of a disk and of the backup. An election on copies moves their logs to an unverified term, above that of every backup.
Nothing compared the hosts' files, and the output came from the file.

**Fix.** `raftlog.CompareDisk` looks for the backup's last block: by height and time in the log, and in the state's term spans.

| The disk | Result |
|---|---|
| Has that block | Kept. If only the end of its log has it, the commit index is raised, because the restore drops unproven entries |
| Lacks it, and has served no later block | Replaced, and set aside |
| Lacks it, and has served a later block | Refused without `--discard-disks`: either choice loses confirmed blocks |

A state without a span for that block, as 635ed7f leaves it, is still compared by its history's number. A host records the checksum of its file, and its replicas report that.
Step 4 compares it before it spends the permit, and also waits for the backup's height, for hosts that report nothing. The printed height comes from the serving replicas' term spans.

A model tester (restore) then passed that wait on older disks: a waiting leader adds about 30 blocks in 3 s, and they counted. 100 of 120 messages were gone after exit 0.
Step 4 now needs a replica that reports the file, or the backup's height without the blocks of unverified terms (`TestRestoreIsNotFinishedOnOlderDisksThatHaveWaited`), and exits 1 if the ledger has continued from an earlier block.
Hosts of 54749450 report neither, so a ledger with only such hosts needs `ledger finish-restore`. The blocks that volume snapshots add while they wait for a witness still count.

**Rejected.** The checksum in the restore's revision would refuse in step 3 already, but changes the format of revisions, and a restore could then not be signed on mixed releases.

**Tests.** `TestRestoreReplacesOlderDisksThatHaveHadAnElection`, `TestRestoreRefusesANewerDiskOfAnotherHistory`, `TestRestoreIsNotFinishedWhileHostsHaveAnotherFile`, `TestDiskIsComparedWithABackupByItsBlocks`.

**Cost.** The command also opens each disk's state, and reads the log after it.
