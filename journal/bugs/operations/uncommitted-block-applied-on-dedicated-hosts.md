# On dedicated hosts, a documented restore still granted a refunded loan

**Found by** a model tester (restore), on d6840f4.

**Symptom.** As in [kj1](../consensus/kj1-uncommitted-block-applied.md), with one process per host.

**Cause.** Only a running process saves a revision on its host. The replicas got the restore from a witness, after their first leader had committed the whole log.

**Fix.** Before it joins, a replica asks the ledger that orders its restore, and up to two neighbours, for revisions. The manual and `ledger restore` also say to copy them.

**Test.** `TestSurvivorWithoutTheRevisionFileAppliesNoUncommittedBlock`.

**Cost.** Each start connects to the replicas of up to three ledgers, and takes up to 1 s longer if one of them hangs.

**Limit.** If nobody copies the revision and none of those ledgers answers any replica in time, the ledger [truncates its log later](../restore/start-before-restore-keeps-uncommitted-block.md). An unlimited wait would keep a whole network from starting.
