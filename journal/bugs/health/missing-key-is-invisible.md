# A member without its signing key passed every check

**Found by** a model tester (several hosts), on ea271bc.

**Symptom.** A host missed a key change. `health --strict` passed, and the loss of one more host stopped the ledger's links.

**Cause.** No process reported which keys it had.

**Fix.** The process report lists the keys that load. The observer compares them with its own registry, so a process that lacks the revision is found too. `health`
reports `key_missing`. `registry resume` refuses to activate an epoch whose key a running member lacks. `restart --rolling` does not count a replica without its active
key as ready.

Agents were left out at first, because only clients get reports. `restart --rolling` now asks every member through [the status protocol](../../decisions/status-protocol.md).

**Tests.** `TestMissingActiveKeyIsReported`, `TestMissingStagedKeyPreventsTheActivation`, `TestRollingRestartDoesNotCountAnAgentWithoutItsKey`.

**Cost.** Each report and replica status reads the process's key files.
