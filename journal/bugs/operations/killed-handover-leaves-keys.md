# Killed handovers left operator keys behind

**Found by** a model reviewer of the proofs, who noted it in proofs-review.md.

**Symptom.** After killed rotations, `operator/keys` had 4 files for 1 key.

**Cause.** A key is saved before its proposal. Nothing deleted one that no revision named, or the temporary file of a killed write.

**Fix.** Every change deletes both, if all ledgers answer. A silent ledger might have a handover to such a key.

**Tests.** `TestKeyOfAnInterruptedHandoverIsDeleted`.

**Cost.** None.
