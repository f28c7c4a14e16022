# Open: a key from a clock that is ahead is new after a restore

**Found by** a model's review of the journal, on ea271bc.

**Symptom.** If a key's creation time is later than the restore, its repeat is saved, although a lost block may have saved the first try. That takes a clock
that is ahead by more than the time from the first try to the restore.

**Cause.** The restored ledger has the same state and gets the same bytes for a lost key as for a new one. The same holds for a true and a false reconciliation.
Only a refusal of the first try can separate the two.

**Failed attempt.** The ledger refused a first transaction dated more than a minute ahead, and after a restore any that was dated less than a minute after it.
That closed the case. But the first `call` after a restore then failed, in the script of `kj6-loan-paid-twice`. And the SDKs date every transaction, so by reading a
client whose clock is a minute ahead could not write at all, where today up to 23 hours work. A smaller tolerance trades the first effect for the second.

**Not tried.** Dating keys by the ledger's clock. Applications store the time with the key, so that needs a new API.

**Test.** `TestKnownIssueKeyFromAClockThatIsAheadIsNewAfterARestore`, an expected failure.
