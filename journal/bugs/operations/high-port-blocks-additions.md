# A replica on a high port blocked `ledger add`

**Found by** a model tester, by reading ea271bc.

**Symptom.** After `replica replace --port 20000`, no process could be added to that host.

**Cause.** New ports followed the host's highest one, and must stay below 16384.

**Fix.** Beyond that limit, they are the lowest unused ones from the network's first port on.

**Tests.** `TestLedgerIsAddedAfterAMoveToAHighPort`.

**Cost.** None.
