# A reconciliation overtook a producer's buffer

**Found by** a model tester (the SDKs).

**Symptom.** A restore lost 1 and 2, and a Go producer had buffered 3 behind unordered messages. The client reconciled and sent 1 and 2. The destination executed 3, 1, 2.

**Cause.** A reconciliation waited only for unknown fates. It has its own producer, so it overtook buffered messages and those in flight, which the ledger then no longer refused.
A keyed Go send and a TypeScript send in progress had the same race.

**Fix.** Before it reconciles its channels, each SDK waits for the results of the ordered messages that it has accepted for that source, and then for the unknown fates.
It does not wait for later messages, so a busy producer cannot starve it.

**Rejected by argument.** Failing the buffer locally with `rolled_back`: a repeated reconciliation would fail valid messages, and those in flight would still race.

**Tests.** `TestReconciliationOvertakesNoEarlierOrderedMessage`, the control `TestCallbackOfTheLastOrderedMessageCanReconcile`, and a case in `clock.ts`.

**Cost.** One more mutex and counter operation per ordered Go message. `ReconcileRestore` fails without effect if the wait exceeds the request timeout.
It always does in a callback of a producer that holds further ordered messages. TypeScript waits for its unordered sends too.

**Limits.** An ordered message that the application sends during the call can be saved before the lost ones, like one that it sends after the call.
