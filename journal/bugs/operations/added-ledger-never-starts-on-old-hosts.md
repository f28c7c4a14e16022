# An added ledger never started on hosts of the previous release

**Found by** a model tester (operator's tools), on 428c1a6. It was a regression.

**Symptom.** The operator had the new binary, and the hosts ea271bc. The added ledger stayed `recovering`, which also blocked the rolling upgrade.

**Cause.** ea271bc ignores the file `INITIAL`, and creates a recovering disk.

**Fix.** On several hosts, `ledger add` refuses while a replica reports a binary without rules version 3, the first release that reads the file.

**Rejected.** An answer from every replica, as `activate-rules` needs, would forbid an addition while a host is lost.

**Limits.** Only replicas report their binary, so a host without a running replica is not checked.

**Tests.** `TestLedgerIsNotAddedToHostsOfAnEarlierRelease`.

**Cost.** No ledger can be added during that upgrade. An addition waits up to 2 s for silent replicas.

**Hosts with only agents** were missed at first, as a model tester noted. The check now also asks the agents on the new replicas' hosts; one without [the status protocol](../../decisions/status-protocol.md) is too old.
A host on which nothing runs cannot be asked. Test: `TestLedgerIsNotAddedBesideAgentsOfAnEarlierRelease`.
