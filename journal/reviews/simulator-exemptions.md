# The simulator excused more than the limits of a restore

**Found by** a model review of the journal.

| Exemption | Was | Is |
|---|---|---|
| The second audit, unknown outcomes, pruned proofs | Every message of a stream with a lost event or an unknown outcome | Only such a message. An unknown outcome must be of a message saved before its source had the restore. Later messages of its channel are exempt from three rules of order |
| A repeated save or decision | Any, from 5 s after the rollback | After the operator's skip, or if no witness had a checkpoint of a lost block, with any keys |
| A block from before the rollback | Any with an early block time | Only if [the restore drops it](../bugs/restore/start-before-restore-keeps-uncommitted-block.md) before the ledger serves |
| A read that lacks a lost block | Any | After the restore or a skip, or if no witness had a checkpoint at or above that block |
| A forward step of the clocks | Corrected before every reboot unless a block had stored it | Only if it is at most 2 s, or another ledger's clocks are ahead too |

Three are unchanged. A stream with a forged packet stays out of the audit, because one forged watermark affects every earlier message. A loan or proposal that a lost block wrote has lost its state.
And a ledger that is behind true time must gain to return to it.

The narrower checks found [one fault](../bugs/restore/undetected-after-revocation.md), in seed 2408. Seed 160 showed a missing remedy: a ledger that served after a skip certified a lost height again, which removed
the last honest proposer of its link. A receiver cannot tell that from a lie, so [a restore leaves a proposer](../bugs/restore/restore-leaves-no-proposer.md).

In 206 of 1,200 seeds with a rollback a replica returned on its disk of the abandoned history, and 191 of these disks were set aside.

Seed 136 showed that the audit's exemption had become too narrow. Lost blocks had opened a channel, and after the restore and the reconciliation it started at 1 again, as documented. The audit
still had the lost sends, and reported `saved_out_of_order`. That one message is exempt again; on ea271bc its whole stream was.
A second model reviewer narrowed the condition to a save that directly follows a lost one.
