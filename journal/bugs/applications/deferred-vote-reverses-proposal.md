# A deferred deciding vote lost to a later one

**Found by.** A model tester (clients and applications).

**Symptom.** Two proposals whose deciding "yes" had arrived first and in time were rejected.

**Cause.** If no action could be sent, the vote was rolled back with its fan-out, and judged again by a later block's state and time.

**Rejected.** Only reporting the unsent actions: a rate limit would then need an administrator's `resume`, where it only delayed before.

**Fix.** Governance 3 counts the vote. The voter's ledger then sends a second message that starts the fan-out, and that is deferred instead.

**Test.** `TestDecidingVoteCountsOnArrivalAlthoughNothingCanBeSent`. The earlier test of the deferral now runs version 2.

**Cost.** In that case the fan-out starts one round trip later, and `call --wait` exits 1 for the actions that are not sent yet.
