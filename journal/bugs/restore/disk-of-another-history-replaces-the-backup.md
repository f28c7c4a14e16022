# A disk of another history replaced the backup, and the report hid that

**Found by** a model tester (the operator's tools).

**Symptom.** A ledger on four hosts was restored from an old backup, and later from a newer one. One replica started on its surviving disk before its host had installed the newer backup.
That disk won the election. The command said that only blocks after that disk's last one may be lost, but a message of the backup was gone.

**Cause.** The last step needs only one replica that has installed the file, and the report compares only heights.

**Fix, of the report only.** If the ledger runs on other hosts, has continued from a block beyond the backup's, and has had another restore since that backup, the command says that the backup's blocks may be lost too.
It also says so if that disk does continue the backup. The backup file is intact, and a restore with `--discard-disks` returns to it.

**Open, without an attempt.** The command should refuse before it spends the permit. That needs a replica's status to say whether its log has the term and height of the backup's last block.

**Test.** `TestKnownIssueDiskOfAnotherHistoryReplacesTheBackup` shows the loss, and requires the warning.
