# Lost revisions were not fetched after `rotate-operator`

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** Every change failed with "needs 1 operator keys".

**Cause.** The keys were checked against the saved registry before the catch-up, and that named the deleted key.

**Fix.** Before the catch-up, any operator key will do.

**Tests.** `TestLostRevisionsAreFetchedAfterAHandover`.

**Cost.** None.
