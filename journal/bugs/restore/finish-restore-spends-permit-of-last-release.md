# `finish-restore` spent the permit of replicas of 54749450 without sending it

**Found by** a model tester (operator's tools), on four hosts, before the release.

**Symptom.** With only the operator's binary upgraded, `finish-restore` exited 0 and the ledger stayed down until another restore.

**Cause.** The command recognized 635ed7f, which needs no permit, by its missing process token. 54749450 has no token either.

**Fix.** It uses the rules version that the binary reports.

**Test.** `TestFinishRestoreReleasesReplicasOfTheLastRelease`.
