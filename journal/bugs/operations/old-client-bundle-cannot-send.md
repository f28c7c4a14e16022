# An old bundle could not send after a ledger of seven had moved

**Found by** a model tester (several hosts), on ea271bc.

**Symptom.** The old addresses were silent, and every `send` failed after 23 s.

**Cause.** The discovery started after every replica had timed out in turn: 22 s, with a request timeout of 20 s.

**Fix.** The first silent replica starts it.

**Test.** `TestFirstSilentReplicaStartsADiscovery`.

**Cost.** While a replica is silent, a client polls other ledgers at most once per second.
