# No TypeScript SDK worked on both sides of `activate-rules`

**Found by** a model tester (hangs), upgrading from 635ed7f to 54749450.

**Symptom.** Until `activate-rules`, the new SDK refused 20 of 20 batches with two messages of one ordered channel. From then on, the previous SDK refused 20 of 20 proofs.

**Cause.** Below rules version 4, a ledger can refuse one message of a transaction for good and save the next of its channel. The SDK refused every batch in which that could happen.

**Options.**
- One transaction if a channel's messages differ only in their payloads. A revision that lowers `payload_bytes` could still refuse only the larger one, and rules version 2 has no fences at all.
- Chosen: consecutive transactions with at most one message per channel, as the Go producer sends them.

**Fix.** `submitInParts` sends no message behind a refused one of its channel, and gives it the error that a fence would. If a part fails as a whole, the batch returns one error per message,
and only that part's can be an unknown fate: a recovery saves that part alone, so a caller that left the others to it would skip them.

**Tests.** `split-batch.test.ts`, `TestOrderedBatchIsSavedBelowRulesVersion4`, `TestClientAcrossTheActivationOfFences`.

**Cost.** Below rules version 4, a channel saves one message per finality delay.

**Open.** A batch under one idempotency key is still refused there (`TestKnownIssueKeyedTypeScriptBatchFailsUntilRulesVersion4`). A key stores the hash of one transaction's operations.
With the parts as its sequences, a longer batch with the same first part would be no `idempotency_conflict`, and `findMessagesByKey` would return only that part.
