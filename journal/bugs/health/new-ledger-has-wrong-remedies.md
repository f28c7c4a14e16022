# `health` gave a new ledger two wrong remedies

**Found by** a [review](../../reviews/remedies-of-hangs.md) of the remedies for hangs, on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| For the replicas of a ledger that awaits its first start: "most disks of its ledger are empty, so it cannot recover; put them back" | That [remedy](../registry/misleading-advice-of-four-commands.md) did not check for the first-start permit. No release has it | It says that the ledger is new | `TestNewLedgerIsNotReportedAsUnrecoverable` |
| With two of four replicas on 635ed7f, it advised `ledger first-start`, which failed after its timeout | Only the command compared the releases | It first names the replicas and hosts that need this release | `TestFirstStartRemedyNamesTheReplicasOfAnEarlierRelease` |

After the fix, the printed steps started the ledger, and a message to it executed.

**Limit.** Only the directory with the permit knows that a ledger is new. Any other still gets the remedy for lost disks.
