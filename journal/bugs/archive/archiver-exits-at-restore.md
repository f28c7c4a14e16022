# The archiver exited at a restore if the archive had moved since the backup

**Found by.** A model tester (restore).

**Symptom.** `archive --follow` exited, and the ledger's cursor belonged to a directory that no longer existed.

**Cause.** The cursor's owner is ledger state, and returned with the backup.

**Fix.** Under rules version 3 a restore keeps the cursor and forgets its owner. A restore still undoes an `archive detach` after the backup: dropping
a cursor that may be in use would lose history, so the procedure says to repeat it.

**Test.** `TestRestoreKeepsTheArchiveCursorAndForgetsItsOwner`.

**Cost.** After a restore the first archiver gets the cursor without `--take-over`.
