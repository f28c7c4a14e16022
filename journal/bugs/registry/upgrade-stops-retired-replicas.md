# An application's upgrade stopped the running replicas of a retired ledger

**Found by** a model tester (operator's tools), on real processes.

**Symptom.** Two of a retired ledger's four replicas still ran 54749450. `application upgrade` exited 0, the ledger installed the revision, and those two exited. Its reads and proofs then failed.

**Cause.** A retired ledger [now follows the registry](records-omit-retired-ledgers.md), but the check of binaries and a plain `restart --rolling` still omitted it.

**Fix.** The check covers a retired ledger's replicas that answer, and `restart --rolling` restarts those that run. It skips them if too few of their group run, so that they never end the upgrade of a host. The check then names the ledger, and `down` as the other remedy.

**Tests.** `TestBinariesOfARetiredLedgerAreCheckedWhileItRuns` and `TestRollingRestartIncludesARetiredLedgerUnlessItRunsInPart`. The tester's script passes.

**Cost.** A rolling restart waits 3 s for each running replica of a retired ledger that runs only in part.
