# The restore could not be followed when every ledger was rolled back

**Found by** a model tester (restore), on ea271bc.

**Symptom.** `ledger restore a b` failed and advised `up`, after which a message executed again.

**Cause.** Every registry change needed a running ledger.

**Fix.** If the command names every ledger and no replica listens, it signs the revision from the directory and saves it there. Naming all is the operator's word that no newer revision exists.
A leader installs its directory's revisions before it serves, and waits if they contradict its installed ones.

**Test.** `TestEveryLedgerIsRestoredWhileAllAreDown`.

**Limit.** No process runs that could carry the revision to other hosts. The command says to copy it. Without that, the start is [a rollback that no witness saw](../consensus/undetectable-faults.md).
