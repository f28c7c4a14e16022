# A revoked epoch's keys stayed valid in another epoch

**Found by** a model tester (evidence), on ea271bc.

**Symptom.** After `replica replace` and `profile revoke --epoch 1`, a batch that keys of epoch 1 had signed executed when it was labelled 2.

**Cause.** A replacement's epoch keeps the other members' keys, and a signature does not bind its epoch.

**Fix.** The command also revokes every epoch that has a key of a selected one, and replaces the active epoch if that is among them. Naming an epoch
that is revoked already does the same, which completes a revocation by ea271bc. The check is not in `registry.Apply`, where old revisions would stop
verifying.

**Tests.** `TestRevocationEndsTheKeysInEveryEpoch`.

**Cost.** Such a revocation can replace the active keys, which other hosts then need.
