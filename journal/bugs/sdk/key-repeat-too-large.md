# The keyed repeat of a saved message failed with `too_large`

**Found by** a model tester (clients), on ea271bc.

**Symptom.** After `ledger set --payload-bytes`, a repeat got an error that means "not saved", although the message had executed.

**Cause.** The SDK applied the ledger's current limit itself, and never asked for the stored response.

**Fix.** A keyed message goes to the ledger if it is within the fixed maximum. A repeat that does not get the stored response keeps an unknown fate
that this client has reported, or says that an earlier write may have been saved.

**Tests.** `TestKeyedRepeatIgnoresALoweredPayloadLimit`, `TestRefusedRepeatOfAnUnknownFateHasAnUnknownFate`.
