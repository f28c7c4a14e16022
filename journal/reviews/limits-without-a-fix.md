# Which limits of restores have no fix

A case has no fix if its run cannot be told from a documented run that must succeed. Three limits were checked again by that rule. Two had a fix.

## Two restores without a common survivor: no fix

Directory 1 restores the sequencer `a` and `b`, and reaches only `c`. Directory 2 restores `a` and `c`, and reaches only `b`. Each command sees exactly what it would see if the named ledgers and the other directory
were lost for good, and a restore exists for that case. So each must commit a revision, and no process sees both.

| Option | Why not |
|---|---|
| Require a majority of the ledgers to survive | It refuses the documented restore of one of two ledgers, and of all |
| Allow restores only from the directory of `init`, by its file identity | That directory is often lost with the ledgers, and its backup is a copy |
| A fixed ledger decides | It may be among the lost ones |
| A flag for restores without a majority | Both commands would have it. Naming a ledger as lost already is that statement |

The fork ends when the survivors meet, because the higher term wins.

## A copy from before the first start: fixed, except for a first bundle

The argument had been that a directory which is moved to its host after `init` has the same files. But the documented way to another host is a bundle, and a ledger that is moved later needs
`--force-recovery` too. So `init` now writes each `INITIAL` with its own identity, and a replica that finds a copy of one formats its disk as a copy. The existing rule and its remedies do the rest.

A first bundle is a copy by design, and its second installation has the files of the first. Only a further step in every first deployment could separate them: a [permit](../decisions/restore-permit.md) for incarnation 0,
and `ledger finish-restore` after the hosts have started. That is sound. It was not built, because it makes every documented deployment and every `ledger add` on several hosts wait for a new command,
to protect hosts that have all lost their disks and are rebuilt from a kept first bundle instead of a backup. Later bundles have no `INITIAL`.

A second review looked for a fix without a new command.

| Option | Verdict |
|---|---|
| A neighbour or a surviving host knows that the ledger has run | Neighbours already show its checkpoints and batches. More would need a replicated record of each ledger's start, and does nothing when every host is emptied, because no documented step reaches the hosts between `bundle` and their service |
| The operator's directory refuses | It is not asked, and clients use their own bundles |
| **The mark has its creation time, and counts as a copy after 24 hours** | Chosen. A rebuild from a kept bundle or machine image is then an ordinary start on copies, with the same remedies. A first start that late costs one `--force-recovery`, and a single late host nothing, because it catches up from the originals |

Within those 24 hours, or on hosts whose clocks are that far behind, the second installation equals the first, which must serve. Only the extra command could end that.
It was built later, and replaced the expiry: [first-start.md](../decisions/first-start.md).

## An earlier SDK's resend after a reconciliation: fixed

The resend and a new write differ in the signing key, if the operator rotates it. See [writes-are-scoped-by-incarnation.md](../decisions/writes-are-scoped-by-incarnation.md).
