# After one timeout, every repeat of a keyed ordered send timed out

**Found by** a model tester (the SDKs). A regression against ea271bc.

**Symptom.** With a finality delay of 3 s and contexts of 5 s, all 11 repeats of a key had an unknown fate on a healthy ledger.

**Cause.** A repeat waited for the resubmission of the last try, discarded its answer and submitted the key again. That takes two finality delays, and its timeout started the next resubmission.

**Fix.** A waiting repeat with equal contents returns the result of its key's resubmission. TypeScript gives each submission its own timeout, and needs no change.

**Rejected by argument.** Letting the repeat pass its resubmission: that could then add a gap for a refusal which the caller has received.

**Test.** `TestRepeatOfAKeyGetsTheResultOfItsResubmission`.

**Cost.** A channel's barrier keeps each answered keyed transaction until it ends.
