# "Retry later" was stored under a key for 24 hours

**Found by** a model tester (hangs) on 54749450 for `rate_limited`, and by the seeded test of the producer for `backlog_full`.

**Symptom.** A keyed `send` that the ledger's `rate_limit` had refused got that refusal from every repeat, also after the limit was removed. A keyed ordered batch that met a full backlog or a pause
could never continue: its first refused line kept the refusal, and fenced the others.

**Cause.** A key's record held its first result, whatever it was. Only a `KeyedSend` omitted `rate_limited`.

**Options.**
- Sending every keyed message as a `KeyedSend`. It covers only `rate_limited` and new SDKs, and doubles the records of a process that sends once.
- Storing no transient refusal. A delayed transmission of the refused transaction could then be saved after its sender was told "no effect".
- Chosen: store it, and let a write that is signed at least 1 s later replace it. The refusal still excludes everything that was in flight. It needs no change of an SDK, and covers the JSON API.

**Fix.** `isRetryOfRefusal`, under rules version 5. Admission charges such a repeat as a new transaction, or it would pass a link's limit. A restored ledger checks it like an unknown producer, because a lost block may have run it.
The SDKs no longer date a transaction with keys by a local clock that is ahead.

**Tests.** `internal/gateway/key_retry_test.go`, for each pair of a key's own transaction and a `KeyedSend`.

**Cost.** The repeat of a key no longer returns a first `paused` or `backlog_full`. A program that took a new key after one, and later replays the old key, saves its message twice.
A TypeScript batch with one key in its options still keeps its refusals if it saved any message. A generated key keeps a refusal from its last hour.
