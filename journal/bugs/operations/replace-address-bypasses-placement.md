# `replica replace --address` bypassed the placement rule

**Found by** a model tester (operator's tools), on 428c1a6 and ea271bc.

**Symptom.** With another host's address and no `--host`, one machine got two of four replicas. A later `ledger add` did the same.

**Cause.** Placement compares host names, and nothing tied an address to its name.

**Fix.** The command refuses an address that exactly one other host has, in the registry or in the hosts file, unless `--allow-shared-host` is given. An address that several
hosts have is accepted, since the operator has declared them so. A host without processes takes its default address from the hosts file.
The first fix missed `--host ADDRESS`, where a new host's name is its default address. That default is now checked too.

**Tests.** `TestReplacementResolvesHostsAndAddresses`.

**Cost.** `replica replace` fails while the hosts file is malformed.
