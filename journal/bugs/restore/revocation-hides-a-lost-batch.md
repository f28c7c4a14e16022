# A revocation hid a lost batch, and a forged one made every restart wait

**Found by** the simulator (seed 2360, and seeds 1494, 2210 and 2802, at 024518b).

**Symptoms.** A rolled-back ledger served and reused an ID if the keys of its witness's only evidence were revoked. And an intact ledger waited after
a restart because of a forged batch.

**Cause.** A witness dropped the statements of revoked keys, so that a revocation would end the wait for a forgery. But revoked keys have signed true
batches too.

**Fix.** A revocation drops nothing. `ledger skip-witness` of a contradicting witness commits an `EvidenceDismissal` with the hashes of those
statements, so each forgery costs one skip and not one per restart. The remedy that `health` prints has a condition that the operator can know: the
ledger has its current disks.

**Why the wait stays.** Take a proposer's true claim of block n+1, and a ledger that returns to a backup at n. In a twin run the ledger stops at n,
and the proposer invents the same claim. All disks and frames are then equal, and the first run must not serve. Bounds on the claim's height or time
do not help, because the forger chooses both. A validators' certificate with each claim or batch would separate the runs, and make every link a light
client. `TestKnownIssueForgedClaimMakesARestartWait` remains.

**The simulator.** Its operator skipped a contradiction only if it knew of a forgery, and nothing told it of a stolen committee's batches: that failed
the three seeds. It now follows the printed condition. The knowledge of forgeries has moved into a check: a contradiction without a loss or a forgery
fails `false_stop`. At 024518b, all four seeds pass once revoked statements count and the thief's batches are marked as forged.

That check found a fault in seed 256: a restored ledger kept reporting a witness's earlier contradiction, so `health` would ask for a second restore.
Such a witness now counts as silent (`TestRestoredLedgerReportsNoEarlierContradiction`).

**Tests.** `TestLostBatchOfRevokedKeysPreventsService`, and on real processes `TestPrintedRemedyForAForgedBatchOutlastsTheNextRestart`.

**A changed test.** `TestForgedCheckpointWithoutCertificateOnlyDelaysARestart` expected a revocation to end the wait, which is this bug. It now
requires the wait, and that the next restart after a skip needs none.

**Cost.** After a theft, a restart can need `ledger skip-witness` although the keys are revoked. [Some claims are released](revoked-claim-makes-a-restart-wait.md).

**A related fault of the simulated operator.** In seeds 7025 and 7722 at b9f9f31, it did not skip a witness with a slow time although the waiting ledger's clocks were right, because that ledger's
block time was over 250 ms behind them. It now requires only that this time is not ahead, and both seeds pass at that commit.
