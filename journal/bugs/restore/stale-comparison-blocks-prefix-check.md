# A stale comparison blocked a follower

**Found by** a model tester (log comparison).

**Symptom.** A stopped follower whose log query was lost accepted no appends after `profile revoke --no-rollback`, for the rest of that term.

**Cause.** A regression of f56f538. The stop ended while `comparison.heldMessage` was set, so each answer to the prefix check was taken for one to
that comparison, and dropped for its position.

**Fix.** A message that needs no comparison clears the field.

**Test.** `TestFollowerAcceptsAppendsAfterItsStoppedComparisonWasLost`. It needs an unapplied block: without one, both positions are equal.

**Cost.** None.
