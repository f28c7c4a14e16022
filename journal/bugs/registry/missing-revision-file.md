# A replica ignored the revisions after a missing file

**Found by** a model review of proofs.

**Symptom.** With `000001.revision` missing, a replica started without an error and without the later revisions, which may be a restore or a revocation.

**Cause.** Loading stops at the first missing number.

**Fix.** A replica that finds a later file asks the ledgers for the missing ones, and does not start without them.

**Test.** `TestReplicaDoesNotIgnoreTheRevisionsAfterAMissingFile`.

**Cost.** If no ledger answers, the operator must copy the file, even if the replica's own state has that revision.
