# Nothing reminded an operator to activate new versions

**Found by** a model developer, by reading.

**Symptom.** An upgraded network keeps the bugs of its old rules and application versions until they are activated, and `health` passed.

**Cause.** `health` did not know the binaries' versions.

**Fix.** Replicas report them. `health` gives `version_inactive`, with the command, once every replica that answers has a newer one. It does not use its own binary's
versions, which the replicas may lack.

**Rejected.** The status `degraded`: a script that waits for `health --strict` before it activates a version would wait for ever. The finding is `ok`, with a cause and a remedy.

**Tests.** Two cases of `TestDiagnose`.

**Cost.** None.
