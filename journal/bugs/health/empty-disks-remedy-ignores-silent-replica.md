# `health` listed a forced recovery or a restore beside a silent replica with every block

**Found by** a model tester, as a lead.

**Symptom.** Three disks of four were empty. With the fourth replica suspended, the remedy was a forced recovery, with `--lost-replicas` if that replica did not start.
With the fourth killed, the listed commands restored the ledger needlessly, and it still saved nothing. Run as listed, neither lost a block. `--lost-replicas` for that replica could.

**Cause.** `health` guessed the disk of a replica without a report: one with a log if its port was open, and otherwise an empty one.

**Fix.** While a replica gives no report, the commands only bring it back. Its ledger is not named in another ledger's restore.

**Tests.** `TestRemedyKeepsTheBlocksOfASuspendedReplica` runs the commands. `TestSilentReplicaDoesNotCountAsEmpty` and `TestForcedRecoveryIsAdvisedOnlyWithALog` had expected the wrong ones.

**Cost.** A second run of `health`. For a machine that is gone, the remedy refers to the manual.
