# A second restore from a newer backup revived a lost message

**Found by** a model tester (the operator's tools), on real processes.

**Symptom.** A ledger was restored from an old backup. A payment was `unknown_message`, so its client sent it again, and it executed. The operator then restored the ledger from a newer backup, with `--discard-disks`.
That backup had the payment as unsettled, so it executed a second time.

**Cause.** A destination refuses a lost message by the incarnation of its attempt, and the second incarnation made a new attempt.
It closes the lost sequences only on an attempt that shows all kept messages as settled. The repeated payment had overtaken a kept one, and no later message followed.

| Option | Verdict |
|---|---|
| Refuse a backup with blocks that an earlier restore has dropped | Not built. The newer backup's confirmed data would be lost for good, and copied disks have no such check |
| The source resends nothing from before its previous incarnation | Not built. An interrupted restore skips an incarnation too, and its unsettled messages would all need `resolve` |
| The second revision lists what the first restore has kept | Not built. It is exact, but needs a new field, and a record of that height that survives the second loss |
| **The destination closes the earlier sequences** | Chosen |

**Fix.** A repeated send is on the same stream as the lost message. So under rules version 5, a destination that has decided a message of an incarnation that the source has since left
gives every undecided message of the earlier incarnations an unknown outcome. A first restore, and an incarnation that has sent nothing, change nothing.

**Tests.** `TestNewerBackupRevivesNoMessageThatWasSentAgain` and `TestKeptMessageExecutesAfterAnIncarnationThatHasSentNothing`.

**Cost.** A message that both restores have kept needs `resolve` if it was still undecided at the second one, and a later message had overtaken it. The tester's script has one, because its restores are 14 s apart.

**Open.** If the stream has carried nothing in between, the destination has no evidence, and the message executes once, although it was `unknown_message`: `TestKnownIssueNewerBackupRevivesAMessageThatWasNotSentAgain`.
Only the second and third options reach that case.
