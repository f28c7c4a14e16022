# The upgrade steps left the archiver of ea271bc running

**Found by** a model tester (the operator's tools).

**Symptom.** After the documented upgrade and a restore, the archiver reported a gap of 10¹³ records and could not move its cursor.

**Cause.** `restart --rolling` does not restart the archiver, and no step did. Rules version 3 renumbers the history at a restore, and refuses that archiver's undated transactions.

**Fix.** Step 2 of the upgrade restarts it.

**Test.** None is new, because no code changed. The tester's script passes with that step.
