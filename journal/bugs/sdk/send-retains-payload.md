# `Send` and `Call` read their buffers after they had returned

**Found by** a model tester (clients), on ea271bc.

**Symptom.** Callers refilled their buffers after a timeout. Payloads executed twice, or although their send had no effect, and unrelated sends got `invalid_signature`.

**Cause.** An abandoned operation stayed in the shared producer with the caller's slice, which was signed and encoded later.

**Fix.** The SDK copies payloads and inputs before it queues them.

**Tests.** `TestSendDoesNotReadItsPayloadAfterItReturns`, `TestCallDoesNotReadItsInputAfterItReturns`.

**Cost.** One copy per write, not measured.
