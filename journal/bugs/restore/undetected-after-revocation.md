# A revocation removed the evidence of an idle ledger's rollback

**Found by** a model tester (restore), on ea271bc.

**Symptom.** After `profile revoke --ledger a` and a start from old disks, a reused an ID and a payment executed twice, although its witness answered.

**Cause.** Every retained checkpoint had revoked keys, which counted as agreement. An idle ledger published none with the new keys.

**Fix.** Relayers poll a ledger's head, and certify it for each witness that lacks the last observed block or the active epoch. That also covers an idle ledger's last second.
A contradicting checkpoint of revoked or ended keys cannot stop a ledger, because a thief may have made it. But it keeps a restarted one waiting, unless the witness has one of a later epoch.

**A fault of the first fix.** A stopped ledger took the repeated evidence for agreement. When a revocation ended the stop, it served before the next answer, and executed a message twice (the simulator's seed 2408).
No answer confirms a stopped ledger now. Test: `TestRevocationThatEndsAStopLeavesTheRestartedLedgerWaiting`.

**Tests.** `TestIdleLedgerStopsAfterTheRevocationOfItsValidators` and `TestLastBlockOfAnIdleLedgerReachesItsWitness` fail without the poll, and `TestEvidenceOfRevokedKeysAloneKeepsTheLedgerWaiting` without the wait.

**Cost.** A ledger that restarts between a revocation of stolen keys and the next poll may need `ledger skip-witness`.
