# `ledger restore b` released a neighbour that b contradicted

**Found by** a model tester (ledger).

**Symptom.** a and b started from backups, and b had a batch of a block that a had lost. `ledger restore b` made a serve. It reused a message ID, and `health` showed it as `ok`.

**Cause.** The command skips the restored ledgers as witnesses on all others, and that skip also discarded their answers.

**Fix.** The command's skip does not cover an answer that contradicts the ledger or is not checked yet, even if it arrives after the skip. The command reports that a has not confirmed
the revision, and `health` names `ledger restore a`. `ledger skip-witness` still overrides the answer, for forged evidence.

A silent b was [fixed later](restore-of-a-silent-witness.md).

**Test.** `TestRestoreDoesNotSkipAContradictingWitness`.

**Cost.** b waits until a is restored too.
