# Later changes let one host or site stop a group

**Found by** a model tester (several hosts), on ea271bc.

**Symptom.** `ledger add`, `link add`, `replica replace` and `profile rotate --threshold` exited 0, and then one host or site could stop a ledger or a committee.

**Cause.** Additions had a placement of their own, which only balanced counts. Sites and cores were stored nowhere after `init`. The other two commands checked nothing.

**Fix.** Additions use the placement of `init`, starting from the existing processes. `init` keeps the hosts in `operator/hosts.yaml`, where the operator also adds
machines. A move or a higher threshold that lets one host stop the group is refused. `--allow-shared-host` overrides that for a move, because a replica on a shared host
is better than none.

`health` reports `shared_host` for a ledger that one host can stop. It has no such finding for agents, which cannot be moved.

**Rejected.** A check of every revision in `saveRevision` could refuse an activation halfway through a change, or a revocation.

**Tests.** `TestAddedLedgersKeepThePlacementRules`, `TestChangesLetNoHostStopAGroup`.

**Cost.** An addition that does not fit is refused. A network of an earlier release has no `hosts.yaml`, so its sites count only once the operator has copied the file
there.
