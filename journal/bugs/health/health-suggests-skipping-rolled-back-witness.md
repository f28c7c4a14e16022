# `health` suggested skipping a witness that was rolled back

**Found by** a model tester (operator tools), as a lead from reading d6840f4.

**Symptom.** It printed `ledger restore a` for a, and `ledger skip-witness a` for the ledger that waited for a. A send to a waiting ledger also said
that `up` starts it.

**Cause.** The remedy came from the waiting leader's first blocker alone. The client had one text for silent and for refusing replicas.

**Fix.** A blocker that is stopped or contradicted comes first, and its restore is the remedy. The client leaves `up` out if the last replica
answered.

**Tests.** `TestNoRemedySkipsARolledBackWitness`, `TestSendDoesNotSuggestStartingALedgerThatRuns`.

**Cost.** None.
