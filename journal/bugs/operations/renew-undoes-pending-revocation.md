# `certificate renew` undid the certificates of a pending revocation

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** After an interrupted `certificate revoke`, `renew` and `registry resume`, two replicas had revoked certificates and their ledger stopped.

**Cause.** `renew` took no lock, and wrote the generation of the saved registry.

**Fix.** One function issues every certificate, and never lowers the stored generation. `renew`, `rotate-authority` and `bundle` take the operator's
lock.

**Tests.** `TestRenewalNeverLowersAGeneration`.

**Cost.** Those commands wait for a running registry change.
