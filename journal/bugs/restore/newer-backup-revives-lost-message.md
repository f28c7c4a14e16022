# A second restore from a newer backup revived a lost message

**Found by** a model tester (the operator's tools), on real processes.

**Symptom.** A ledger was restored from an old backup. A payment was `unknown_message`, so its client sent it again, and it executed. The operator then restored the ledger from a newer backup, with `--discard-disks`.
That backup had the payment as unsettled, so it executed a second time.

**Cause.** A destination refuses a lost message by the incarnation of its attempt, and the second incarnation made a new attempt.
It closes the lost sequences only on an attempt that shows all kept messages as settled. The repeated payment had overtaken a kept one, and no later message followed.

| Option | Verdict |
|---|---|
| Refuse a backup with blocks that an earlier restore has dropped | Built later, see below. The newer backup's confirmed data would be lost for good, and copied disks have no such check |
| The source resends nothing from before its previous incarnation | Built later at the destination, see below. An interrupted restore skips an incarnation too, and its unsettled messages would all need `resolve` |
| The second revision lists what the first restore has kept | Not built. It is exact, but needs a new field, and a record of that height that survives the second loss |
| **The destination closes the earlier sequences** | Chosen |

**Fix.** A repeated send is on the same stream as the lost message. So under rules version 5, a destination that has received a message of an incarnation that the source has since left
gives every undecided message of the earlier incarnations an unknown outcome. A first restore, and an incarnation that has sent nothing, change nothing.

The first form counted only decided messages. A model tester (this round's fixes) had the application defer the repeat, which the second restore then lost, so its client sent a third copy, and two executed.
The destination now stores the highest incarnation of any verified attempt, in `ReceivedOffset`. Reading the waiting messages instead would miss one that a quota or the restore has dropped.

**Tests.** `TestNewerBackupRevivesNoMessageThatWasSentAgain`, `TestNewerBackupRevivesNoMessageWhoseRepeatWasDeferred` and `TestKeptMessageExecutesAfterAnIncarnationThatHasSentNothing`.

**Cost.** A message that both restores have kept needs `resolve` if it was still undecided at the second one, and a later message had reached the destination. The tester's script has one, because its restores are 14 s apart.

**Open.** If the stream has carried nothing in between, the destination has no evidence, and the message executes once, although it was `unknown_message`: `TestKnownIssueNewerBackupRevivesAMessageThatWasNotSentAgain`.
That breaks the promise that no lost message executes after its destination has the revision, or after a new one. Its ID still executes once, and it was a saved message.
A payment runs twice only if it was repeated outside that stream.

**Attempts at the open case** (patches on 47a05451, in `experiments/newer-backup-revival`). Both are rejected.

| Patch | Result | Why it is worse |
|---|---|---|
| `refuse-dropped-blocks.patch`: the operator's directory records the height that each restore has kept, and `ledger restore --from` refuses a backup beyond it | The tester's script ends at the refusal, so nothing is revived. `TestRestoreRefusesANewerDiskOfAnotherHistory` and the test of a disk of another history fail, because both return to the newer backup | An operator who has restored the wrong file can never return to the right one, and a ledger whose only remaining backup is the newer one cannot be restored. Copied disks, which the known issue's test uses, and another copy of the directory are not checked |
| `close-at-second-restore.patch`: the destination closes all sequences from before the source's previous incarnation, without evidence | The known issue does not occur. Of the restore tests in `internal/virtualnet`, `TestKeptMessageExecutesAfterAnIncarnationThatHasSentNothing` fails | Every undecided message that both restores have kept needs `resolve`. One restore that is interrupted or skips an incarnation has that effect too, which is more common than a return to a newer backup |

Only the third option separates the kept messages from the lost ones. It changes the revision's format and the rules, and was not built.
