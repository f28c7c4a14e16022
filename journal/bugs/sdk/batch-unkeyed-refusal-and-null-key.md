# A refused line without a key did not stop its channel, and a null key counted as none

**Found by** a model tester, on d6840f4.

**Symptom.** The ledger refused an ordered line, and the keyed line behind it was saved, so the corrected file executed out of order. A line with
`"idempotency_key": null` executed again at each run.

**Cause.** Errors that arrived in a producer's callback did not mark the channel. encoding/json treats null as an absent key.

**Fix.** The callback marks the channel, and a keyed line checks that after it has flushed the producer. Any null, and an empty `path` array, is an error.

**Tests.** `TestCommands/bad_keyed_lines`, `TestParseLine`.

**Cost.** A program that writes null for absent values must omit those keys.
