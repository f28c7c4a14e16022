# Replacing the hosts one by one discarded every disk of a retired ledger

**Found by** a model tester (operator's tools), on real processes.

**Symptom.** A retired ledger ran on four hosts, which were replaced as documented. Every command exited 0 and `health --strict` was clean. The ledger then had no disk.

**Cause.** `host replace` moved its replicas, but checked only the ledgers in service. `up --host` on the new host skipped them, so no new disk was filled. `ps` listed only those of its own directory, and drains ignored them.

**Fix.** A retired ledger is treated like any other while it runs, and its data is protected while it does not.

| Command | Rule |
|---|---|
| `up` without names | Starts its replicas if at least half of them answer, rounded down. A missing quorum is no error |
| `ps` | Lists each replica that runs, on any host |
| `host drain`, `down --host` | Hand over its leadership. They keep its quorum only while all replicas run and it serves, so a partly stopped one blocks no maintenance |
| `host replace` | Checks it like any other ledger. A silent replica counts as having the data if its generation is 0, because no replacement has given it an empty disk |

**Options.** Requiring the ledger to run for every replacement would block the first one after a host's loss, although three disks remain.
Starting it whenever one replica answers would let a forgotten process bring back a ledger that was stopped on purpose.

**Tests.** `TestRunningRetiredLedgerKeepsItsDataWhileEveryHostIsReplaced`, `TestReplacementRefusesToEndangerAStoppedRetiredLedger`,
`TestDrainKeepsTheQuorumOfARetiredLedgerUnlessItRunsInPart` and `TestDrainIncludesRunningRetiredReplicas`, which was a known issue.

**Cost.** From the second replaced host on, a stopped retired ledger must be started, or `--force` passed. If its addresses drop packets, `up` and `ps` take 2 s longer.
The systemd target still omits its replicas, so there the refusal protects the data.
