# The earlier name of a machine bypassed placement

**Found by** a model tester (the operator's tools).

**Symptom.** After an emptied machine got a replica under a new name, `replica replace --host` with its earlier name put a second one of that ledger on it.

**Cause.** `resolveTarget` did not check an address from the hosts file, and accepted any name that the file lists for the address.

**Fix.** It resolves the address first. If exactly one host has processes there, only that name is accepted. `ledger add` and `link add` had the same
gap, and now skip the other names.

**Limit.** Names that share an address count as separate machines if several or none of them have processes.

**Tests.** `TestAddressOfSeveralHostsIsRefusedForAnother`, `TestAddedLedgerSkipsAnAliasOfAHostWithProcesses`.

**Cost.** None measured.
