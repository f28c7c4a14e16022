# A bundle of revision 0 had no `revisions/`

**Found by** a model tester (operator tools), as a lead from reading d6840f4.

**Symptom.** The manual's `rsync` line named a missing directory.

**Cause.** Only the first revision created it.

**Fix.** `bundle` creates it.

**Tests.** `TestFirstBundleHasARevisionsDirectory`.

**Cost.** None.
