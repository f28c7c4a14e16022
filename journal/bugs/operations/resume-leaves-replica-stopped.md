# `registry resume` left a replaced replica stopped

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** After a killed `replica replace`, `resume` exited 0 and the replica was stopped.

**Cause.** `resume` started only added processes.

**Fix.** It also restarts a local replica whose disk is from before its replacement, or whose epoch waits for activation. It starts no other replica,
which may be down for a restore.

On three networks, 180 random commands (`replica replace`, `certificate revoke` and `renew`, `profile revoke`, `rotate-operator`, `client rotate`,
`ledger add`) got SIGKILL after 20 to 1,200 ms; 135 had not finished. `registry resume`, `health --strict` and a send with the next ID succeeded after
each.

**Tests.** `TestInterruptedReplacementResumes`.

**Cost.** None.
