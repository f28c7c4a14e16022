# A forged checkpoint froze a light client after its keys were revoked

Found by a model reviewer, by reading.

**Symptom.** Stolen validator keys deliver a checkpoint with a future height or time on an idle link. The next genuine batch freezes the link, however long after the revocation.

**Cause.** The link kept its last checkpoint, whichever keys had certified it.

**Fix.** Under rules version 3, the record has the number of the validators' revoked epochs, and a greater number discards the checkpoint. An existing freeze still needs `link unfreeze`.

**Test.** `TestRevocationDiscardsTheLastCheckpoint`.

**Cost.** The first batch after a revocation is compared with no earlier one.
