# Open: after the loss of every ledger, one missing backup blocks the restore of the others

**Found by** a model tester (the operator's tools), after the [fix for a lost neighbour](neighbour-lost-without-a-backup.md).

**Symptom.** `a` and `b` had backups, `c` had none, and all disks were lost. Each command named another one that failed.

**Cause.** An offline restore must name every ledger, `--from` needed a file for each named one, and only a running sequencer can retire `c`.

**Attempt** (ade18304, undone; `experiments/restore-without-every-backup`). A restore that names every ledger accepts missing files of ledgers that do not serve. Its revision is the one of any offline restore, so `c` gets a new incarnation too, and reuses no ID if it returns.
The command starts only the ledgers with a file, and skips `c` as their witness while it has no leader. That skip is safe because each of them starts a new incarnation.
The output names `c`. A forgotten file loses nothing: `ledger restore c --from FILE` follows.

| Option | Verdict |
|---|---|
| A flag for the missing files | Naming the ledger already says that it is lost |
| Move the sequencer in the offline revision | Not needed: `registry move-sequencer` works once the others serve, and it has the fences that an offline move would lack |
| Let `ledger restore a b --from` continue an offline revision | Two commands, and a second meaning of a valid permit |

**Why it was undone.** It took "does not serve" for "is lost". Within ten minutes a model tester had four scripts against it, on real processes:

- If it continues the signed restore of one ledger, the others keep their incarnation, so the skip is not safe. A rolled-back ledger reused an ID.
- With old revisions in the directory and an intact, stopped sequencer, the registry forked, and a revoked client sent again.
- Stopped ledgers with all their disks got a new incarnation, so their messages in flight needed `resolve`.
- The restore could not finish while a ledger without a backup ran.

The old bug is only an outage. With host bundles a tester got around it once: `ledger restore a b c` in the operator's directory, a copy of `revisions`, `ledger restore a b --from` on each host, `skip-witness c`, `finish-restore a b`, that skip again, and `retire c --force`.
A sound fix needs evidence that each such ledger has no disk, from every host.

**Test.** `TestKnownIssueLossOfEveryLedgerNeedsEveryBackup`.
