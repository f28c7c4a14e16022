# Concurrent rolling restarts stopped several replicas at once

**Found by** a model tester (operator tools), as a lead from reading d6840f4.

**Symptom.** Each of four commands saw a complete ledger, and stopped one of its replicas.

**Cause.** They shared no lock.

**Fix.** A rolling restart locks the directory's `run/`, and a second one waits.

**Limit.** Different hosts share no file. The manual has them restart one after the other.

**Tests.** `TestConcurrentRollingRestartsRunInSequence`.

**Cost.** None.
