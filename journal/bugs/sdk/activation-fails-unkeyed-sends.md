# `activate-rules` failed valid sends without a key

**Found by** a model tester (upgrades), on real processes. 54749450 has it too.

**Symptom.** Keyed and unkeyed sends shared a Go `Client` while the network left rules version 3. In 2 of 2 activations, 1 and 8 unkeyed sends failed with `malformed`.

**Cause.** The client attaches a `SendKey` once any stream or poll reports rules version 4. The producer scoped its transactions only after its own next heartbeat.
In between it signed a keyed send into an unscoped transaction, which the ledger refuses as a whole.

| Option | Verdict |
|---|---|
| Use the client's sample when signing | Rejected. A delayed heartbeat can reset that sample while a keyed send is queued |
| Hold a keyed send until the heartbeat | Rejected. If only the registry is at version 4, the sends behind it wait too |
| **Scope every transaction that has a `SendKey`** | Chosen. Without a scope it is never valid |

**Test.** `TestKeyedSendIsScopedBeforeItsProducerLearnsOfTheActivation`.

**Cost.** None. Such a transaction lacks `keeps_keys_unused`, so its transient refusals are stored as under rules version 4.
