# A later bundle overwrote the manifests of running replicas

**Found by** a model tester (several hosts), on ea271bc.

**Symptom.** `up` printed a `bundle` command without `--replacement`. After that bundle was copied to the hosts, the next restart emptied every
ledger.

**Cause.** A bundle had an initial `data/NAME/MANIFEST` for each replica, however long its ledger had run.

**Fix.** `init` and `bundle` write only an empty file `INITIAL`, which overwrites nothing. A replica formats its directory from that only at its first
start in that network directory, and only if it has no data; then it deletes the file. `bundle` leaves the file out for every ledger that has ever
answered an operator's command, which includes `bundle` itself. The printed command is therefore safe with and without the flag.

A first bundle that is kept, and copied to new machines for all but one replica of a ledger, still looks like a new ledger to them. Only rollback
detection stands in the way then.

**Tests.** `TestCopiedBundleKeepsTheData`, `TestBundleStartsOnlyLedgersThatNeverAnswered`.

**Cost.** Once a host has been deployed, `bundle` asks the ledgers, and waits up to 5 s for silent ones. A new ledger's first start needs a binary of
this release.
