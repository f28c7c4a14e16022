# `chaos random` exited 1 without a violation

**Found by** a model tester (clients' requests), [once](../../reviews/promise-check-hangs-and-limits.md): `concurrent_replay` said that a ledger does not answer, although it had no outage.

## The missing log entry

**Cause.** A destination logs one repeat per stream and second. An honest retry of that stream over another link can take that second, so the attack's repeat is refused without an entry.
The command waits 10 s for the entry, and then repeats the attack. But if that deadline passed inside a read, the SDK reported `unavailable`, which ended the command.

**Reproduction.** Three ledgers in a triangle. The acknowledgements of `c` are halted, and one message is retried over `a,b,c` five times per second. `chaos forge --attack concurrent_replay --path a,c`
then gave the tester's error in its second wait, and the log had only the retries' entries. Without the retries it passed.

**Fix.** Every wait of `chaos` continues after `unavailable`, and ends with its deadline. The three reads outside a wait now have one, because the same schedule also kills whole ledgers.
That second case is from reading: two schedules of kills and forgeries passed without the fix.

**Left.** Repeats that last through all four submissions, over 45 s, still fail the attack. Accepting another message's entry was rejected, because it shows nothing about the attack.

**Tests.** `TestDeadlineInsideAReadIsReportedAsADeadline` and `TestWaitOutlastsAnUnavailableLedgerButNoViolation`. Both fail without the fix.

**Cost.** A ledger that stays down fails a step after two minutes instead of at once.

## The epoch after a revocation

**Cause.** The schedule signed with the registry of its start. After `profile revoke`, 15 of 15 forgery steps failed, most with `inactive_profile`.

**Fix.** Each step that signs loads the directory's newest key sets. One that fails without a violation is repeated if they changed just before or during it. The same run then passed its 8 steps.

**Test.** `TestRandomScheduleSignsWithTheEpochsAfterARevocation`, which fails without the fix.
