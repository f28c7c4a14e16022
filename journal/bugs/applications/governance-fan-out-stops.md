# A fan-out that starts by itself stopped for good

**Found by** a model tester (clients), 2 runs of 2. After a deciding remote vote with `resumes`, one ledger had 3 of 8 actions and two had none, with nothing pending. That breaks P116.

**Cause.** The resume message ran as soon as one action fitted in the backlog, and nothing repeated it.

**Fix**, in governance 5. The result of a remote vote or of a resume message has `resumes` while any transient refusal remains, and the voter's ledger then sends another.
Each one that executes has sent an action. It omits the ledgers whose stop is permanent, so the repeats are bounded.

**Rejected.** Continuing in the home ledger's `OnOutcome`: a ledger that got no action has no callback, and the others' may wait for a ledger that is down.

**The tester's leads.**

| Lead | Result |
|---|---|
| `resume` skips a stopped ledger with pending actions | True. It now continues behind them on the same channel. Behind a failed action, it reports them as unsent |
| 70 ledgers and 32 values that JSON escapes exceed one handler's 16 MiB, so the vote never counts | True: `too_large`. A handler now sends up to 12 MiB, and leaves the rest to `resume` |
| A voting period above 49 days is accepted and wraps | It did not wrap: above 2^32 ms it was refused. The 17 hours between are now refused too |
| Lending's `borrow` has the code `application_error` for a full backlog or a rate limit | True, and kept. Every error of a call's handler has that code, and its text names the refusal. Released programs test for it |

**Tests.** apps/governance/version5_test.go. The tester's script passes, 1 run of 1.

**Cost.** One round trip to the voter's ledger per continuation. After a local vote, an administrator still calls `resume`, as its result says.

**Also.** The simulator observed only an application's newest version, so its recorded logs stopped replaying with version 5. It now observes all.
