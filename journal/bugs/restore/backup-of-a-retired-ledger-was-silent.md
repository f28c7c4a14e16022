# `backup` did not say that a retired ledger cannot be restored

**Found by** a model tester.

**Symptom.** `backup` of a retired ledger that still ran exited 0 without a remark. `ledger restore --from` refuses every backup of a retired ledger.

**Cause.** Only the restore checked the ledger's phase.

**Fix.** `backup` says so on standard error, also with `--dry-run`, and still saves the file. A refusal would fail scheduled backups that work with 54749450, and the file is a true copy of the ledger's last state.

**Test.** `TestBackupOfARetiredLedgerSaysThatItCannotBeRestored`.
