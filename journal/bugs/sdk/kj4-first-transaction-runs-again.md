# A signed transaction with a long validity ran again after a restore

**Found by.** A review of the journal, then a model tester (restore).

**Symptom.** A raw client submitted the same bytes after a documented restore, and its message was saved twice.

**Cause.** The ledger inferred the time of signing from `valid_until` minus one hour, but accepts up to 24 hours.

**Rejected.** Refusing long validities after a restore: the same bytes pass once one hour is left. Refusing them always: it breaks raw clients in
plain use, and any SDK whose clock is ahead.

**Fix.** Under rules version 3, a first transaction without a creation time passes only if its `valid_until` is more than 24 hours after the restore,
which no lost block accepted, or if its client is reconciled. Both SDKs now date every transaction.

**Test.** `TestRestoredLedgerRefusesAFirstTransactionThatALostBlockCouldHaveApplied`. The test fixtures and the simulator's producers date their
transactions as the SDKs do.

**Cost.** For 23 hours after a restore, programs built with the SDKs of ea271bc need `ledger reconcile --keys`, which the error names since a model tester (clients) was left without a remedy.
They cannot run it themselves, because the replay of a lost `Reconcile` would lift the guard. A dated transaction is up to 6 bytes
longer. The date is the client's word, so a clock that is ahead by more than the outage still defeats it.
