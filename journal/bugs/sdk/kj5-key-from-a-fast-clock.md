# A key from a clock that was ahead was new after a restore

**Found by** a model's review of the journal, on ea271bc.

**Symptom.** If a key's creation time was later than the restore, its repeat was saved, although a lost block had saved the first try. That took a clock
that was ahead by more than the time from the first try to the restore. A producer's first transaction without a key had the same fault.

**Cause.** The restored ledger has the same state and gets the same bytes for a lost key as for a new one. Only a refusal of the first try can separate the two.

**Failed attempt.** The ledger refused a first transaction dated more than a minute ahead, and after a restore any that was dated less than a minute after it.
The first `call` after a restore then failed, in the script of `kj6-loan-paid-twice`. And the SDKs dated every transaction, so by reading a
client whose clock was a minute ahead could not write at all.

**Fix.** There is no tolerance: a leader admits a new producer's first transaction only once the ledger's time has reached its date. Every lost key is then dated
before the restore, whose check stays as it was. Up to 10 s ahead the refusal is `rate_limited`, which the SDKs of ea271bc retry too. No block computes anything else, so it needs no rules version.

The SDKs date a first transaction by the earlier of their own time and the ledger's, which the revision poll and a stream's heartbeat now report.
`GetKeyTime` gives that time to applications and to the keys that `send` and `call` generate. The argument does not depend on that estimate: a wrong one causes only a refusal.

**Rejected by argument.** Subtracting the measured skew from a caller's own date: a repeat from another machine, or after the clock is corrected, would subtract less.

**Tests.** `TestKeyFromAClockThatIsAheadIsSavedOnceAcrossARestore`, `TestNewKeyIsRefusedUntilItsCreationTime`, `TestClientWhoseClockIsAheadUsesTheLedgerTime`, and on real processes `TestClientWithAClockThatIsAhead`.

**Cost.** A key that its caller dates by a clock that is ahead waits for the difference, or fails with `invalid_argument` above 10 s.

**Limits.** A leader of ea271bc does not check the date.
If the ledger's own clocks are behind at the restore by more than the outage, the restore precedes the lost blocks in time, and their keys are new, as before.
The backup does not bound the time of the last lost block, and no witness need have seen it. `TestKnownIssueLostKeyIsNewAfterARestoreWithClocksThatAreBehind` shows that.
No rule of the ledger separates that run from one without the lost block, in which the same bytes are a new key. A time in the restore's revision would help only if the operator's clock is right and the lost
blocks were not ahead, and it would refuse every new producer until the ledger reaches it. That was not built.
[restore-undoes-accepted-clock-step.md](../clocks/restore-undoes-accepted-clock-step.md) narrows this limit.
