# Forced recovery continued from a lagging disk although an intact one had every block

**Found by** a model tester (several hosts), on ea271bc.

**Symptom.** Three disks of five were lost. `up --force-recovery`, on one host after the other, continued from the fourth, which lagged, before the fifth had started.

**Cause.** After 2 s, any majority of answers was enough, and empty disks counted.

**Fix.** A committed entry can be missing from the answers only if the empty disks and the silent members are a majority. In that case a forced replica waits for the silent
members, however long they take to start or to open their disks. `--lost-replicas` names those that will not return.

**Not fixed.** An old disk does not look empty. If a majority starts forced from backups, it does not wait for a survivor. Without `--force-recovery` it does.

**Tests.** `TestForcedRecoveryWaitsForDiskThatMayHaveOnlyCopy`, `TestForcedRecoveryDoesNotWaitForLostReplicas`.

**Cost.** A forced recovery with empty disks and a member that is gone needs the new flag.
