# An ordered message overtook one with an unknown fate

**Found by** a model tester (clients and applications), on ea271bc.

**Symptom.** A proxy delayed m2 beyond `StallTimeout`, and the channel executed m1, m3, m2. The TypeScript SDK had the same fault.

**Cause.** The producer went on under a new ID. The old transaction stayed valid for an hour, and a ledger orders transactions only within one ID.

**Rejected.** Filling the abandoned sequences with empty transactions: by reading, the conflict makes the producer save later operations twice, and it uses up a key.

**Fix.** Both SDKs submit the same bytes again, and delay the channel until the ledger has applied or excluded them. That covers every producer and key of a client.

**Not fixed.** Another process does not know of the transaction. It needs idempotency keys.

**Tests.** `TestOrderedMessageDoesNotOvertakeAnUnknownFate`, and in TypeScript "an ordered message does not overtake one of unknown fate".
`TestChannelContinuesOnceAnUnknownFateHasExpired` guards against an endless delay, and passes without the fix.

**Cost.** The channel waits for the ledger, and a message with an unknown fate is now usually saved.
