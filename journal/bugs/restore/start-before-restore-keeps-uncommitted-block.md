# A ledger that started before its restore kept an uncommitted block

**Found by** the simulator, which exempted it. It was the open case of [kj1](../consensus/kj1-uncommitted-block-applied.md).

**Symptom.** A rolled-back ledger started without the restore's revision, applied a survivor's uncommitted block, and stopped. The restore kept that block, which reused an ID or decided a message again.

**Cause.** The first leader commits its whole log before it asks the witnesses. The stored state and commit index then made the block look like any other.

**Fix.** Each replica tracks a *proven index*. It follows the commit index only in a term whose leader has closed a block in service, and it takes what a poll proves. It is what the log stores as its commit
index, and no state beyond it is stored. A waiting leader that has an unproven block does not propose a restore. It makes the group truncate to the proven indices, and the next leader installs the revision.
If the wait ends instead, the leader's first block proves the earlier ones. No block computes anything else than before.

**Rejected by reading.** Holding the block back until the witnesses agree. Their answers need applied revisions for the keys, a stop is itself a block, and ledgers that restart together would need the whole wait a second time without a log.

**Three more faults,** all in the truncation of kj1:

| Fault | Fix | Test |
|---|---|---|
| A member that had kept running reopened its machine at the last commit, over a store that still had the later writes. It replayed blocks onto them, and lost state or stopped. Simulator seeds 120, 776 and 1112 showed it | `Disk.ReloadState` | `TestRunningMemberReloadsItsStateForARestore` |
| A start overwrote the stored commit index with the state's, so a second start and a restore dropped confirmed blocks | It stores the proven index | `TestStartKeepsTheStoredCommitIndex`, `TestRestoreAfterSeveralStartsKeepsConfirmedBlocks` |
| A member that restarted after a minority had truncated joined at their term, so its whole log counted as truncated | One truncated log obliges all | `TestRestoreAfterTheStartAppliesNoUncommittedBlock`, seed 108 |

**Tests.** That test passes 10,000 seeds with restarts, partitions and lost frames. `TestRestoreAfterTheStartDropsAnUncommittedBlock` uses real gateways. The simulator now fails if a block with a repeat is still there when
the ledger is restored or serves. In 200 seeds with a rollback it had exempted 41 such repeats; after the fix the restores dropped 48, and two stayed because the operator had skipped the witness.

On real processes, the script of kj1 with a start before the restore granted the refunded loan before the fix and not after it, whether the stopped ledger was restored while running or after `down`.

**Limit.** The fix needs the rollback to be detected before the ledger serves. Those runs waited 3 s before the rollback. Without that wait, 4 of 12 runs granted the loan. In the two that were traced,
the ledger had restarted within 1 s of its lost blocks, before the relayers gave the witness their checkpoint, and had served. That is [fixed](restart-before-the-witness-has-a-checkpoint.md).

**Cost.** One empty block per election. A restore of a waiting ledger with an unproven block repeats the recovery, so it needs the same members as the start did. Until then that ledger stores no state and compacts no log.
