# Replaced replicas did not start without the revision files

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** After all four replicas of a ledger were replaced and `DIR/revisions` was lost, they listened at their first addresses and dialled each
other's new ones.

**Cause.** A process read its own record once, before it opened its state.

**Fix.** The process restarts its role itself, under the same lock and process ID, when a committed revision moves or replaces it. Exiting would have
left it stopped without a supervisor. `up` follows the revisions that the processes save while it waits.

**Tests.** `TestReplacedReplicasStartWithoutRevisionFiles`.

**Cost.** None.
