# The TypeScript SDK asked only the first ledger for an unknown name

**Found by** a model tester, on ea271bc.

**Symptom.** With the first ledger down, a send from an added ledger failed with `unavailable`.

**Cause.** The registry was refreshed from that ledger alone.

**Fix.** The client polls the ledgers in batches, as for moved replicas.

**Test.** In TypeScript, "an added ledger is found while the first ledger is down".
