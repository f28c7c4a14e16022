# `ps` from a client's bundle used old addresses

**Found by** a model tester (operator tools), on ea271bc.

**Symptom.** It listed a moved replica as stopped and omitted an added ledger. `metrics config` printed the old addresses.

**Cause.** Both read only the bundle's revisions.

**Fix.** They, the `list` commands and `ledger accept-clock` ask the ledgers, unless a process runs from the directory and so keeps it current.

**Tests.** `TestReplicaMovesAwayAndBack`.

**Cost.** Up to 2 s if the ledgers that are asked are silent.
