# `--wait` exited 0 for a handler with unsent messages

**Found by** a model tester (clients and applications), on ea271bc.

**Symptom.** With the destination down, `status --wait` passed for a vote whose fan-out was not sent.

**Cause.** A source keeps the verdict without the result, and the command took that for an empty result.

**Fix.** Such a status has `result_unknown`, and `--wait` exits 1 for it. The inbox is exempt, because it sends nothing.

**Test.** `TestWaitFailsIfTheResultThatReportsUnsentMessagesIsUnknown`.

**Cost.** `--wait` also fails for a handler that sent everything, if its result is unavailable or pruned.
