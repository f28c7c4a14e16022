# `audit` and `test/promises` reported false violations across a restore

**Found by** a model tester (restores) for `audit`, and by [a review](../../reviews/changed-tests-rules-4-late.md) for `test/promises`.

**Symptoms.** After the restore of a hub, `audit` reported `broken_chain`, `duplicate_forward` and `hop_missing` for messages that lost nothing. It called the messages that a source had lost `unknown_attempt`, which is the rule for a forgery.
`test/promises` stopped reading a restored ledger's inbox, and reported what it had not read.

## The audit

**Cause.** A restore leaves no gap in a log's indices. The lost `Forwarded` events were simply absent, and the hub forwarded those attempts again with other receipts.

| Option | Result |
|---|---|
| Treat the restore as a pruned gap | Argued. A gap has no start, so it covers every earlier message, and it does not explain a second receipt |
| **An interval from the backup's last event to the restore** | Chosen. The blocks' heights give it, and the ledger's overview bounds its end |

A differing or repeated hop is unverifiable only if the message was saved before the interval's end, the hop arrived after its start, and a restored ledger has sent that message since.
For a differing chain, that ledger must be the hop's sender, unless a later one has forwarded both versions. Those violations wait for `Finish`, because the logs arrive in any order.
A lost send or decision stays a violation, as the manual says, under the new rule `lost_in_restore`.

A forgery of just such a hop cannot be told from the lost version by the events. The message is then unverifiable, and never clean.

## The checker of promises

Its readers now follow the manual: after `pruned` or `cursor_ahead` they start anew. An entry counts as the backup's only at its old position.
Only the sequences in the ledger's `unknown_ranges` may lack an answer, and only after the restore. The final statuses have a timeout of their own, and a missing verdict is only `no_outcome`.
A status that regresses for such a message is the lost decision. That may explain the one `status_regressed` of the review, whose run was not kept.

## Runs

Four ledgers with all three protocols, under 7,213 sends of the checker. One ledger was backed up, lost its disks 3 s later, and was restored. One run each:

| Restored | `audit` of 54749450 | `audit` now | `test/promises` now |
|---|---|---|---|
| The hub | 1,072 `broken_chain`, 496 `duplicate_forward`, 2 `hop_missing` | No violation; 1,074 unverifiable | Clean |
| An end | 535 `unknown_attempt`, 168 `outcome_without_decision`, 373 `outcome_unknown` | 703 `lost_in_restore`, 373 `outcome_unknown` | Clean; 1,001 named by the restore |
| The other end | 163, 208 and 557 of those, and 4 `closed_without_failure` | 370 `lost_in_restore`, 557 `outcome_unknown` | Clean; 920 named by the restore |

In a repetition of the last run, the earlier `test/promises` reported 3,064 `outcome_unknown`, 1,090 `executed_yet_missing`, 714 `outcome_skipped`, 676 `no_outcome`, 11 `status_regressed` and 19 others.

**Tests.** `TestRestoreExplainsOnlyTheEffectsOfItsLostBlocks` has forged chains before the backup, after the restore and on other hops of a resent message. `TestRestoreExplainsOnlyWhatItsLedgerNames` mutates the records of a restored source and destination.

**Not covered.** `bench` follows the logs while a restore happens, and so has read the lost blocks. It reports a gap, and can still report `settled_twice` for a restored source
(`TestKnownIssueAuditAcrossARestoreReportsSettledTwice`).
A restore below rules version 3 does not renumber the log, and is not recognized.
