# After claims were voided, the source refused sends for an idle link

**Found by** the known issue `VoidedClaimsMakeTheSourceRefuseSends`.

**Symptom.** One window after a proposer's keys were revoked, the source refused 108 transactions.

**Cause.** The new claims cover a whole window of batches, which all become deliverable at one instant. While they are delivered the link advances, and its delay grows by one second per second. That looked like an overload.

**Fix.** A queue has moved only if its oldest entry is newer than before. Entries that arrived at once are then a stall, which sets [no limit](../../decisions/one-limit-rule.md).

**Test.** `TestVoidedClaimsMakeTheSourceRefuseNothing`.

**Cost.** A queue that serves under 2% of its arrivals counts as stopped. The simulator's false delays grew as fast as the time, so they now grow at 7/8 of that, and still start limits.
