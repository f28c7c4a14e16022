# One directory forked the registry with its own abandoned proposal

**Found by** a model tester (the operator's tools), in two cases.

**Symptom.** `registry resume` abandoned a replacement that waited for finality on its sequencer. After a restart of all replicas, a change at another sequencer, or the
restore that `health` listed, took the same number.

**Cause.** The recipient refused [the empty revision](own-proposal-blocks-restore.md), and the original was deleted already. Only the replicas' memory protected its number.
A crash before the empty revision, and an empty revision that stayed pending, had the same effect.

**Fix.** Before a proposal is discarded, the directory durably records it for each ledger that may still commit it. Each later proposal with that number treats the record
like an announcement: it uses that ledger, or is refused. An offline restore, which had no such check, is refused too.
If the empty revision is refused, the original becomes pending again, unless the command has `--ignore-proposals`. A restore then commits it first, and needs no flag.

**Limit.** After a crash between the two revisions, a restore of the recipient is refused, as in `TestKnownIssueUndecidedAbandonedProposalBlocksARestore`. A restart no longer ends such a refusal.

**Tests.** `TestProposalStaysPendingIfItsRecipientRefusesTheEmptyRevision`, `TestInterruptedAbandonmentReservesOnlyItsNumber` and their neighbours.
`TestUnconfirmedEmptyRevisionIsNotForkedAfterARestart` demanded that another ledger commits the empty revision, which is a fork if the recipient has the original. It now checks both outcomes.

**Cost.** One directory listing per ledger and revision. An offline restore dials each replica once more.
