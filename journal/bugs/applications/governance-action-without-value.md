# An action without a value cleared its parameter

**Found by** a model tester (the clients), by reading.

**Symptom.** A proposal with the action `{"key":"fee"}` was accepted, and would set `fee` to the empty text on every ledger.

**Cause.** The check of required keys covered only the request's top level.

**Fix.** Governance 3 refuses it. `"value":""` still clears a parameter.

**Test.** `TestKeysThatTheMethodWouldIgnoreAreRefused`.

**Cost.** A proposal's input is parsed once more.
