# From a second restore on, a forgotten message executed after a new one

**Found by.** A model tester (restore).

**Symptom.** A destination without the revision executed the new incarnation's message, and then a lost one of the same ordered channel.

**Cause.** Only the bound on a sequence's lead refused an unknown incarnation, and it holds only for the first restore. An explicit check had been
written and removed, because its test covered only that case (restore-refusals.md).

**Fix.** `checkIncarnationKnown` refuses an attempt whose first checkpoint is of a later incarnation than the registry's, under rules version 3.

**Test.** `TestDestinationWithoutTheSecondRestoreRefusesItsIncarnation`.

**Cost.** Such messages wait for the revision, as they did after a first restore.
