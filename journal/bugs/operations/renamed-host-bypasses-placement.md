# An address with two host names could get a third

**Found by** a model tester (the operator's tools).

**Symptom.** After an emptied machine was listed under a second name, `replica replace --host h6 --address` put a second replica of one ledger on it.

**Cause.** `resolveTarget` refused an address only if exactly one host had it.

**Fix.** It refuses an address that any host has, unless the target is among them. The error prefers the name of a host with processes.

**Failed attempt.** That alone refused new hosts in deployments that run all hosts on one address. So an address is exempt if several hosts have processes on it.

**Test.** `TestAddressOfSeveralHostsIsRefusedForAnother`.
