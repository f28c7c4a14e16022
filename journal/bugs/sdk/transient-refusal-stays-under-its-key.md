# "Retry later" was stored under a key for 24 hours

**Found by** a model tester (hangs) on 54749450 for `rate_limited`, and by the seeded test of the producer for `backlog_full`.

**Symptom.** A keyed `send` that the ledger's `rate_limit` had refused got that refusal from every repeat, also after the limit was removed. A keyed ordered batch that met a full backlog or a pause
could never continue: its first refused line kept the refusal, and fenced the others.

**Cause.** A key's record held its first result, whatever it was. Only a `KeyedSend` omitted `rate_limited`.

**Options.**
- Storing no transient refusal. A delayed transmission of the refused transaction could then be saved after its sender was told "no effect".
- Storing it, and letting a write that is signed at least 1 s later replace it (5d7489ed). Removed. It broke the released promise that a key returns its first result, even a refusal.
  A model tester (ordered channels) also showed two wrong answers. The Go SDK signs an abandoned keyed send into a new transaction after a refusal by admission, so 14 of 14 keys were saved
  after their repeat was refused "without effect". And the lookup of a key said "was refused" of a message that had executed, after a restore and while a repeat was in flight.
- The same for `rate_limited` alone, with SDKs that sign no abandoned key again and take that refusal as final nowhere, and a lookup that treats it as no record. Built, and both of the tester's cases held with `rate_limited`.
  Not kept, for three cases that were found by reading and not run: the SDK of 54749450 still signs an abandoned send again and reports the refusal as final; a repeat that got the stored refusal under
  rules version 4 can run after the activation; and an error above 1 s in a client's estimate of the ledger's time reverses two writes. A wrong answer is worse than a key that stays refused.
- Chosen: every stored result is final, and a send to a source with a `rate_limit` is a `KeyedSend`, whose `rate_limited` the ledger never stores.

**Fix.** `tryBatchedSend` runs for every keyed send to such a source, and no longer falls back to the key's own transaction after `rate_limited`.

With final refusals, 10 of 300 seeds of the Go producer's test never finished. A `KeyedSend` also gets `backlog_full` at its client's share of keys, which is not stored,
so the SDKs asked for the same key forever. Under rules version 5 a stored `backlog_full` has the prefix `stored for its key: `, and the sender takes a new key.

**Tests.** `TestRateLimitOfTheSourceLeavesTheKeyOfASingleSendUnused`, and `internal/gateway/key_retry_test.go`.

**Cost.** On a source with a `rate_limit`, a process that sends one keyed message takes a producer of its client's share besides the key.

**Open.** A keyed ordered batch needs a new key after `paused` or `backlog_full` (`TestKnownIssueKeyedBatchNeedsANewKeyAfterAPause`).
A key's own transaction still stores `rate_limited` (`TestKnownIssueOwnTransactionOfAKeyStaysRateLimited`): that of a call, of TypeScript's options, of the JSON API, of an earlier SDK, and of a client whose registry lacks a new limit.
