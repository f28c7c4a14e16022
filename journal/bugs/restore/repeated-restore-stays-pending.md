# A restore never ended after a second copy of the backups

**Found by** a model tester (restore), on ea271bc.

**Symptom.** `restore_pending` stayed until the relayers restarted.

**Cause.** A relayer remembered that the incarnation had its stream ends, and never asked again.

**Fix.** It asks each new leader of the restored ledger.

**Test.** `TestRestoreEndsAgainAfterASecondCopyOfTheBackups`.

**Cost.** One request per leader change of a restored ledger.
