# A late attestor put dead ones back among the preferred signers

Found by a model reviewer, by reading.

**Symptom.** With two of seven attestors down, each late answer of a third made later collections ask the dead ones first, and wait 50 ms for them.

**Cause.** The late member moved behind the dead ones, and its answer changed nothing.

**Fix.** The members that have not answered when a quorum is complete move to the end.

**Test.** `TestLateAttestorDoesNotMakeASilentOnePreferred`.

**Cost.** None.
