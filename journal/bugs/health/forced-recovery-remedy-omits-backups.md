# The remedy for a majority of empty disks omitted the backups and `revisions/`

**Found by** a model tester (the operator's tools).

**Symptom.** One old disk survived, and the three lost ones had newer backups. After the remedy of `health`, a balance of 1000 was 0. On several hosts, an ID was reused.

**Cause.** The remedy named backups only for a ledger without any log. It never named `revisions/`, without which the replicas can start in the old incarnation.

**Fix.** For every restored ledger it has both copy steps of "Restore a ledger", before the start. Only the empty replicas' directories are replaced.

**Test.** `TestRestoreRemedyCopiesBackupsAndRevisionsBeforeTheStart` failed before the fix. The tester's script for the backups passes. The case of several hosts was not rerun.

**Cost.** None. The copies are no `hopgate` commands, so they are in `remedy` and not in `commands`.
