# Lending's totals stopped answering after an upgrade

**Found by** a model tester (review of fixes). A regression of 450fa9b.

**Symptom.** With 100,000 loans from ea271bc, `totals` returned `too_large`, before and after `application upgrade lending`.

**Cause.** [The new limit](../consensus/query-holds-event-loop.md) of 16 MiB applied to queries that were written without one. Lending 2 adds old records to its sums only in writes.

**Fix.** The limit is undone. Advancing the sums in the upgrade would help neither version 1 nor an operator's own application. The sums stay, and so does the accounting of a query's time.

**Test.** `TestTotalsOfManyRecordsAreRightThroughoutAnUpgrade`.

**Cost.** One query again held the event loop for as long as it read, until queries [ran in steps](../consensus/query-holds-event-loop.md).
