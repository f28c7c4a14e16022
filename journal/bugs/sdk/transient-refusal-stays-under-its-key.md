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

## One rule for every transient refusal

That left `paused` and `backlog_full` under every key, and `rate_limited` under a key's own transaction: that of a call, of TypeScript's options and of the JSON API.
A model tester (clients) showed that the command line takes that transaction too, if its bundle precedes the limit.

The wrong answers above have one cause: a sender took a refusal for the key's result, and the ledger later gave the key another. Both SDKs already have a kind of refusal that is no result.
A refusal of a whole transaction answers one transmission. They report it as an unknown fate while another transmission has no answer, and as `ErrEarlierWriteUnknown` if the key may have been used before.

**Options**, none of them measured.
- A repeat names the stored refusal that it replaces. That takes a second round trip and a counter in the recoveries of both SDKs.
- The refusal is stored under a random ID of the attempt. A loop that repeats against a paused ledger then uses up its client's share of producers for a day.
- The ledger refuses every first transaction of a producer as a whole. It cannot tell that of a generated key from any other, so unkeyed sends would change too, as would the programs of 54749450.
- Chosen: the sender asks for it with the flag `keeps_keys_unused`, under rules version 5.

**Fix.** With the flag, a transient refusal is stored under no key. That of a `KeyedSend` stays in the response of its transaction, which a delayed duplicate gets. A key's own transaction without an effect is refused as a whole.
Its duplicate can still be applied, once, but its sender then had an unanswered transmission, and was not told "no effect". A call's error is transient if it would defer a message.
Both SDKs set the flag once the ledger has reported version 5. A program of 54749450 gets the answers that it always got.

**Tests.** `internal/gateway/unused_key_test.go`, `TestKeyedWritesSucceedAfterAPause`, `TestUnstoredRefusalIsAnUnknownFateOnlyAfterAnUnansweredTransmission`, `TestTransientRefusalLeavesAKeyUnused`. The two expected-failure tests became `TestKeyedBatchContinuesAfterAPause` and
`TestTransientRefusalLeavesItsKeyUnused`, whose transactions have the flag.

**Cost.** With the new SDKs, `paused` and `backlog_full` are no longer a key's first result. A program that takes a new key after one, and later repeats the old key too, saves two messages.
The error of a key that the caller gave says `fate unknown`, for which 54749450 already documents a repeat of the same key. The recovery of a keyed ordered message of unknown fate lasts as long as the refusal, up to an hour.

**Limits.** A TypeScript batch under one key has used that key once any of its messages is saved. `rolled_back` of an unreconciled channel is stored, because both recoveries take that refusal of a whole transaction as final.
