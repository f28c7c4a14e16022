# `health` listed a restore that another ledger's silent replica made fail

**Found by** a model tester (the operator's tools).

**Symptom.** Two ledgers had three empty disks each, and the fourth replica of one was down. The listed `ledger restore` of the other exited 1. An operator who continued past that error got a reused ID.

**Cause.** [A ledger with a silent replica is not restored](empty-disks-remedy-ignores-silent-replica.md). But a restore needs the sequencer, and that of the sequencer needs every other ledger.

**Fix.** While such a ledger is unavailable and has silent replicas, the commands only start those. That includes a ledger that is only stopped.

**Tests.** `TestRestoreIsListedOnlyIfTheRequiredLedgersRun` failed before the fix. The last assertion of `TestRemedyNamesEveryEmptyLedger` had expected the refused commands. The tester's script passes.

**Cost.** A second run of `health`.
