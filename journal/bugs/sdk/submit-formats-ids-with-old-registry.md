# `Submit` could not name a new destination

**Found by** a model tester, by reading ea271bc.

**Symptom.** If a ledger was added between a transaction's admission and its finality, the returned ID lacked that ledger's name.

**Cause.** The response used the registry of the admission.

**Fix.** If that registry lacks a destination, `Submit` reads the current one.

**Tests.** `TestSubmitNamesALedgerThatWasAddedAfterTheAdmission`.

**Cost.** One read in that case.
