# `up` blamed missing replicas for a wait for a witness

**Found by** a model tester (operator tools), on d6840f4.

**Symptom.** All four replicas ran, and `up` said that they waited for other replicas.

**Cause.** It knew only that none served.

**Fix.** A leader's status names a witness that it waits for, and `up` prints it.

**Tests.** `TestUpNamesTheWitnessThatALedgerWaitsFor`.

**Cost.** None.
