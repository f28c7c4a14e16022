# Simulator seeds that fail

**Found by** the simulator: seven of seeds 1 to 3,000 at commit 50b57db. No check was relaxed for them. The causes come from each seed's log.

| Seeds | First check | Cause | Direct test |
|---|---|---|---|
| 1494, 2210, 2802 | `settlement_timeout` | A link's signers stated a block that the ledger lacks, and it waits after a restart. The simulated operator does not skip that witness. In two seeds all ledgers wait, so none can commit a revocation | [Fixed](revocation-hides-a-lost-batch.md) in the simulated operator. `TestKnownIssueForgedClaimMakesARestartWait` remains |
| 2360 | `rollback` | The ledger's validator keys were replaced during its rollback, and it served with an uncommitted block. Probably the only evidence had the old keys | [Fixed](revocation-hides-a-lost-batch.md): `TestLostBatchOfRevokedKeysPreventsService` |
| 2296 | `digest_mismatch` | The checker. A leader served without a reachable majority, and committed none of the blocks that the restore of its successor dropped | None |
| 36, 1664 | `digest_mismatch` | Probably the checker. A leader that survived the rollback of a majority kept appending until it stepped down. The restore drops those uncommitted blocks, and `isFromBeforeRollback` counts them as served. Seed 36 passes with that bound 1.4 s later | None |

The checker does not follow a fork that it refuses, so these seeds fail further checks afterwards. Seed 1664 ends with a nil dereference, which was not traced.
