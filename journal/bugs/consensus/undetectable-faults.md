# A rollback that no witness saw, and wrong clocks that no witness contradicts

**Found by** the analysis of [k1](../restore/k1-undetected-rollback.md) and [reboot-expires-early](../clocks/reboot-expires-early.md). **Both are open**, the first only for volume snapshots: [a file copy can be recognized](../../decisions/copied-disks.md).

**Symptoms.** A ledger that starts from old disks without `ledger restore` reuses IDs and can execute a message again, if no witness has [accepted anything](../restore/restart-before-the-witness-has-a-checkpoint.md) of a lost block.
A ledger whose machines all reboot with clocks that are ahead expires messages early, if the same holds for every ledger that it can ask.

**Why no fix exists.** Each run has a twin without a fault, in which every disk, clock and frame is the same: a power cut at the time of the backup, and an outage that lasted as long as the clocks say.
The twin must serve, so this run does too.

| Option | Objection |
|---|---|
| A record of a clean stop, or a counter outside the data directory | Every documented backup has the record, and a machine's snapshot takes the counter back |
| Report nothing before a witness has its checkpoint | It would close the last second of a single ledger, but not the rollback of all. Each write would wait for a neighbour's finality, and fail while the neighbours are down |
| Continue from the last block's time | A source that is behind sets deadlines that are too early |
| Ask the operator after every start of the whole network | The operator's answer is the fix, and `ledger restore` is that answer already. No network would return from a power cut by itself |

**Tests.** `TestKnownIssueVolumeSnapshotsOfEveryLedgerReuseIDs`, `TestKnownIssueRebootOfEveryLedgerWithTheSameWrongClocksExpiresEarly`.
