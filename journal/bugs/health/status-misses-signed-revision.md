# `registry status` missed a signed revision

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** After an interrupted `client revoke`, the command exited 0 and the client still sent.

**Cause.** It never read `proposed.revision`.

**Fix.** It prints the proposal's number and description, has them as `proposal` in JSON, and exits 1.

**Tests.** `TestStatusShowsAnUncommittedProposal`, `TestInterruptedReplacementResumes`.

**Cost.** None.
