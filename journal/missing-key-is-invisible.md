# A member without its signing key passed every check

**Found by** a model tester (several hosts), on ea271bc.

**Symptom.** A host missed a key change. `health --strict` passed, and the loss of one more host stopped the ledger's links.

**Cause.** No process reported which keys it had.

**Fix.** The process report lists the keys that load. The observer compares them with its own registry, so a process that lacks the revision is found too. `health`
reports `key_missing`. `registry resume` refuses to activate an epoch whose key a running member lacks. `restart --rolling` does not count a replica without its active
key as ready.

**Not fixed.** `restart --rolling` cannot ask an agent, because only clients get reports and a host's bundle has none. A signer group may then pause during one restart:
`TestKnownIssueRollingRestartCountsAnAgentWithoutItsKey`. A probe with a process's certificate would displace that process's connection.

**Tests.** `TestMissingActiveKeyIsReported`, `TestMissingStagedKeyPreventsTheActivation`.

**Cost.** Each report and replica status reads the process's key files.
