# `up` did not name a revoked certificate

**Found by** a model tester (operator tools), as a lead.

**Symptom.** `up` exited 0, and said that the replica waited for the others of its ledger. Those ran, and refused it.

**Cause.** Nothing compared the certificate with the registry, and a refused process cannot fetch the revocation.

**Fix.** `up` checks each certificate against the directory's revisions while it waits. For a replica that remains waiting, it presents that certificate to the peers. It fails with the cause and the remedy.
The process keeps running, and loads the new certificate when that arrives.

**Limit.** An agent's revocation is reported only once another process of its host has fetched it. `health` reports it in any case.

**Test.** `TestUpNamesARevokedCertificate`.

**Cost.** Up to 2 s more for a waiting replica whose peers hang.
