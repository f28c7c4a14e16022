# `health` advised a forced recovery for a ledger without any log

**Found by** a model tester (the operator's tools).

**Symptom.** With all four disks empty, `down` and `up --force-recovery` exited 0, the ledger stayed down, and `health` repeated that remedy.

**Cause.** `health` had one remedy for a majority of empty disks. A forced recovery needs a log, because a ledger must never start anew.

**Fix.** If every replica that answers still polls and started without an entry, the remedy is a disk, or backups and `ledger restore`. It says that
the ledger is lost without either. `WasDiskEmpty` would have missed a replica that had stored a term.

**Tests.** `TestForcedRecoveryIsAdvisedOnlyWithALog`; `TestRemedyRestoresALedgerWithoutAnyDisk` runs the printed commands.

**Cost.** None.

**Two gaps of that fix**, found by a model tester (the operator's tools). A suspended replica with every block counted as empty, and two empty ledgers got separate
restores, of which the sequencer's was refused. A replica that listens now counts as having data, other silent ones are named, and the commands name every empty ledger.
`TestSilentReplicaDoesNotCountAsEmpty` and `TestRemedyNamesEveryEmptyLedger` fail without that.
