# `archive --follow` never resumed a retired ledger

**Found by** a model tester (operator's tools), as a lead.

**Cause.** The first outage of a retired ledger ended its copier, also with `--follow`. History that was not yet copied stayed out of the archive after the ledger's return.

**Fix.** With `--follow` it warns once per outage, and retries each second.

**Test.** `TestFollowingArchiveResumesARetiredLedgerThatReturns`.

**Cost.** The archiver keeps polling a retired ledger that is stopped, unless `--ledger` omits it.
