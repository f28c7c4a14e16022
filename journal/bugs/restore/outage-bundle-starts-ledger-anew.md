# Bundles that were written during an outage started every ledger anew

**Found by** a model tester (operator tools), on d6840f4.

**Symptom.** All hosts were down and three were lost. Their new bundles started empty ledgers, which confirmed `a/c/inbox/1` a second time.

**Cause.** `bundle` wrote initial marks unless it knew that the ledger had started, and it knew that only if the ledger had answered a command that takes the operator's
lock.

**Fix.** It now needs evidence of the opposite. `init` and `ledger add` write a permit for each replica, and the bundle with its mark first uses that up. Permits are
outside what the manual backs up, so a restored directory has none. `--initial` stands in for the permit, though never for a ledger that has answered. The error for a
diverged state says to move the data away, not to empty it.

[A copy of the whole directory](copied-directory-repeats-initial-marks.md) needed a second fix.

**Tests.** `TestOnlyTheFirstBundleStartsALedger`. `TestBundleStartsOnlyLedgersThatNeverAnswered` expected marks in repeated bundles; it now makes the same checks with
`--initial`.

**Cost.** A repeated first bundle needs the flag, as does a network that an earlier release created and that has never started.
