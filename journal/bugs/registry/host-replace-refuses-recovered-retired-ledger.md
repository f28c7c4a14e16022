# `host replace` refused the intact disks of a retired ledger that was once recovered

**Found by** a model tester (this round's fixes). It is a regression of [the query for original disks](host-replace-trusts-rebuilt-hosts.md).

**Symptom.** A ledger had a forced recovery or a restore, and was later retired and stopped. `host replace` exited 1 with "too few of their hosts report an original disk", although all three were originals.

**Cause.** The query compares a disk with the zero state. `includesLastBlock` accepted that state only for a disk without blocks, and otherwise required the same history, which is 0.

**Fix.** Every state includes the state without blocks. **Test:** `TestDiskOfAnyHistoryIncludesTheZeroState`. The tester's script passes.

**An older bug with the same message.** A replica that was ever replaced or rotated was not asked about, because its next start may erase its disk. Now the query has the generation of each replica's last replacement,
and the host compares it with the disk's, as that start does. **Test:** `TestReplacementCountsAMovedRetiredDiskOnlyIfItsNextStartKeepsIt`.
