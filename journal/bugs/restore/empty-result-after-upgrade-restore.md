# A callback got an empty result after a restore from a backup of rules version 1

**Found by.** A model tester (restore).

**Symptom.** `OnOutcome` ran with the right verdict and without the result, which the destination had released.

**Cause.** A decision under rules version 1 has no record that says whether it had a result.

**Rejected.** Recording that at the migration: ea271bc has migrated without it, and results were released before it too.

**Fix.** Under rules version 3, such an execution without a stored result is unknown to a source that has been restored.
A network that had not activated that version kept the fault, so `ledger restore` now activates it first. It only warns if a replica of another ledger does not confirm that it has those rules, or if none runs.

**Test.** `TestReleasedResultOfRulesVersion1IsUnknownToARestoredSource`.

**Cost.** Unsettled messages of such a backup need `resolve` even if their result was empty.
