# The TypeScript SDK read a batch's array after the call

**Found by** a model tester (the SDKs).

**Symptom.** A caller emptied its array while `sendBatch` was pending. After an unknown fate and a refusal, the ordered channel skipped that batch without an error.

**Cause.** The resubmission took each operation's channel from the caller's array. The encoding also read the array and the payloads late, if it needed a refresh of the registry.

**Fix.** `sendBatch` copies its input and records the channels with the encoding. `call` encodes its input at once. Go already copied both.

**Test.** A case in `clock.ts`.

**Cost.** One more copy of each payload. A message that is an instance of a class is not copied, so it must not change during such a refresh.
