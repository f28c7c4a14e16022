# A small call failed with `too_large` because of other goroutines' calls

**Found by** a model tester (clients).

**Symptom.** Of 400 concurrent votes of one Go `Client`, 8 failed with `too_large: not run`. At most 50 at a time all counted.

**Cause.** Concurrent calls share a transaction, and so its budgets for work and results. The SDK cannot predict a handler's work, and reported the refusal to a caller that had not built the transaction.

**Fix.** An operation other than a send that gets this refusal returns to the front of the queue, unless it was the first of its transaction. The first has the whole budget, so each transaction finishes one.
Sends are left out: they run no handler, and a transaction has at most 1 MiB of them. TypeScript gives each call its own transaction.

**Test.** `TestCallFailsOnlyIfItExceedsTheBudgetAlone`.

**Cost.** The handler that crosses the budget runs again, and such a call takes another finality delay per repeat.
