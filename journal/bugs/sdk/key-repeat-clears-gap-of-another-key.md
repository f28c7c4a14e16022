# A repeat of one key cleared the gap of another

**Found by** a model tester (the SDKs).

**Symptom.** Two concurrent keyed messages of one ordered channel had unknown fates and were refused with `paused`. The sender repeated one key.
The channel then skipped the other message, and no call reported that.

**Cause.** A channel's gap had one key: the first in Go, the last in TypeScript. For the same reason, a reconciliation could clear a `paused` gap together with a `rolled_back` one.

**Fix.** A gap has one cause per key and code. A repeat of any of its keys passes, and the ledger's result removes only that key's causes. A reconciliation
removes only those with `rolled_back`. Any other message fails once while a cause remains. Go no longer also ignores a `rolled_back` gap by the age of its barrier,
because a barrier can now outlive a reconciliation with other causes.

**Rejected by argument.** Failing the repeat with the other key's gap. That error is an unknown fate, so the sender would repeat the key again and pass the gap.

**Tests.** `TestRepeatOfAKeyKeepsTheGapOfAnotherKey`, `TestReconciliationKeepsTheGapOfAConcurrentRefusal` (without the fix it fails in one of the two orders of the answers, 10 of 20 runs),
and two cases in `refused-resend.test.ts`. The tester's script accepted the gap's error only from the repeat. Changed to accept it from the next message too, it fails before the fix and passes after it.

**Cost.** One entry per refused key. The gap is still reported only once (`TestKnownIssueGapIsReportedOnce`).
