# `host replace` counted the empty disks of rebuilt hosts

**Found by** a model tester (the operator's tools), after the [fix that protects a retired ledger's disks](host-replace-discards-retired-ledger.md).

**Symptom.** A retired ledger was stopped, and three of its four hosts were rebuilt. `host replace` of the fourth exited 0 without `--force`, and that host had the only disk.

**Cause.** A silent replica counted as having the data if no replacement had moved it. A rebuilt host or a new volume empties a disk without a revision.

**Fix.** Such a replica counts only if its host reports an original disk. A running replica in the same directory inspects it, as for a [needless restore](../restore/needless-restore-on-several-hosts.md).
A disk without a term is no original in either query. The manual's steps for a rebuild now start the retired ledger.

Requiring the ledger to run for every replacement is simpler, and would stop the usual case, in which the other disks are intact.

**Test.** `TestReplacementChecksTheDisksOfAStoppedRetiredLedger`.

**Cost.** In containers, on hosts without another replica, and on hosts with 54749450, nobody reports the disk. There a stopped retired ledger must be started, or `--force` passed.
A host that drops packets delays the command by up to 15 s. Rebuilding every host without that start still loses the data, because no command sees a rebuild.
