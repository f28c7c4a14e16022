# Stale announcements blocked every sequencer

**Found by** a model tester (the operator's tools). A regression of [the announcements](../consensus/fork-before-finality.md).

**Symptom.** Three copies of the directory were interrupted after their announcements, and each discarded its change under another `--sequencer`.
No directory could then commit a change at any ledger.

**Cause.** A discard withdrew only the announcements for the current sequencer and for the ledgers that had received the revision.

**Fix.** The directory records each announcement before sending it, and [withdraws](discarded-change-is-committed-later.md) all that no ledger can act on.

**Limit.** If several directories are lost with announcements for different sequencers, the next change needs `--ignore-proposals`, which its error names.

**Test.** `TestDiscardWithdrawsTheAnnouncementForAnEarlierSequencer`.

**Cost.** One more synchronous file write per revision.
