# `ledger add` preferred a lost host

**Found by** a model tester (several hosts), on ea271bc.

**Symptom.** Two of five new replicas went to a host that was gone, and the ledger never started.

**Cause.** The host still had an agent's record, and the fewest processes.

**Fix.** Additions dial every process, and skip each host that has ever had one and on which none listens. A host of `operator/hosts.yaml` that never had a process is
taken on the operator's word.

**Tests.** `TestAddedLedgerAvoidsALostHost`.

**Cost.** Up to 2 s per addition while a host is silent.
