# A disk of another history replaced the backup, and the report hid that

**Found by** a model tester (the operator's tools).

**Symptom.** A ledger on four hosts was restored from an old backup, and later from a newer one. One replica started on its surviving disk before its host had installed the newer backup.
That disk won the election. The command said that only blocks after that disk's last one may be lost, but a message of the backup was gone.

**Cause.** The last step needs only one replica that has installed the file, and the report compares only heights.

| Option | Verdict |
|---|---|
| Only a warning in the report | It came first, and stays. The restore still ended without the backup's blocks |
| Require that every replica has installed the file | Not built. That record is the host's, so it remains after the other disk has replaced the data. It would also refuse a disk that continues the backup |
| **Compare each replica's term spans with the backup's** | Chosen |

**Fix.** While a restore is pending, a replica's status has its term spans. The last step refuses before it spends the permit if a replica has a block of a later term, and lacks the backup's last block.
The error gives both remedies: `--discard-disks` on each host keeps the backup, and `ledger finish-restore` keeps the disks. On four hosts both worked, and a started disk that continues the backup was accepted.

**Tests.** `TestRestoreIsNotFinishedOnADiskOfAnotherHistory`, which includes the first remedy, and `TestOnlyALaterTermWithoutTheLastBlockIsDivergent`.

**Cost.** A few bytes of status per term, for at most 1,024 terms, during a restore. The comparison misses a replica of 54749450, one that starts between the check and the permit,
and blocks that are only in a log yet. So the warning remains, also for a disk that does continue the backup.
