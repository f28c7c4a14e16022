# A rolled-back ledger kept serving although a witness had a lost batch

**Found by** a model developer.

**Symptoms.** The ledger reused IDs and never stopped if the batch reached the witness after its answer, or if the operator had skipped that witness,
and no relayer had the checkpoint.

**Cause.** A statement could only prolong the wait. The link's next batch also replaced it.

**Fix.** Under rules version 3, the leader commits a `LostDeliveryReport`, which stops the ledger, for a batch that it lacks, that is dated in one of
its outages, and that the witness accepted by a minute after the restart. Leaders ask every 500 ms during that minute. Per link, a witness also
retains the last 8 batches before a gap in block time, and the last 8 before a gap in its own acceptances. The sender of a reused ID gets
`id_conflict` or no verdict, as before; the tests now assert it.

**Failed attempts.** Prolonging the whole poll to a minute also spread revisions, and two tests of the agents failed. The extra answers are now
checked only for batches. With every replica of a witness polled, `TestPartitionedReplicas` failed once, probably because the extra connections
changed the diagnosis. The poll now asks the replica that answered last.

**Why no fence.** Argued, not built. A fence at the witness prevents no reuse: until the batch arrives, every ledger is in the same state as after a
power cut without loss, so the ledger serves and assigns the ID. The fence would then discard the only evidence. It would also block the true batches
for good if the operator then put the right disks back.

**Tests.** `TestLostBatchThatArrivesAfterTheWitnessAnswerStopsTheLedger`, `TestLateLostBatchStopsTheLedgerAlthoughNewBatchesFollowIt` and
`TestLostBatchStopsALedgerWhenItsSkippedWitnessReturns`. `TestForgedBatchStopsNoLedgerOutsideTheLimitsOfARestart` and
`TestSkipEndsTheStopByAForgedBatchForThatRestart` bound the cost.

**Cost.** Two Raft rounds per second on each witness, for a minute. A link's stolen quorum can forge such a batch and stop an intact ledger, which
breaks a promise (`TestKnownIssueForgedBatchStopsARestartedLedger`). The witness has the same bytes for a lost batch and a forged one, so no rule can
stop for one alone. `ledger skip-witness` ends that stop. One proposer's claim stops nothing.

**Left then, and [fixed](hidden-evidence-of-a-rollback.md) under rules version 5.** A batch that arrives after the minute, without its checkpoint (`TestKnownIssueLostBatchThatArrivesAfterAMinuteDoesNotStopTheLedger`).
Without a limit, a stolen committee could stop its sender at any time. That objection does not hold for a light client, whose witness could push the
certificate; this was not built. A claim or a cursor alone stops no ledger after a skip, and neither does a batch that is dated after the restart
because the ledger's clocks went back.

**The simulator reaches that cost.** At 649b4b9, seed 642 of 1,000 fails `false_stop`. A batch that stolen validator keys forged stops a restarted
ledger, and the stop outlasts their revocation. The simulated operator does not run the skip that ends it, and the check has no exemption for it.

**A longer limit, tried and dropped.** With an hour instead of the minute, the late lost batch stops its ledger, and so does the forged one in the case
"accepted after a minute" of `TestForgedBatchStopsNoLedgerOutsideTheLimitsOfARestart`. Both are a committee's batch on an idle link, dated in the outage.
Any finite limit leaves the bug, and without one every leader polls for ever.

**Why a revocation does not end that stop.** Argued, not built. In seed 642 the revocation is signed 15 s before the stop, and installed after it. A
ledger that has really lost the batch's block sees the same order of events, and would resume and reuse IDs. A revision does not record whether the
operator passed `--no-rollback`, nor which evidence that flag was about.

## Only the validators stop a ledger after its restart

Since [copied disks](../../decisions/copied-disks.md) are recognized, this stop matters only for volume snapshots that start without `up --await-restore`. Its cost applied to every restart, and failed seed 90.

| Option | Result |
|---|---|
| The validators' certificate in every committee batch, verified only by the sender | Not built. It loses nothing, but adds the certificate's bytes to every batch and every log, for evidence that the relayer submits within a second anyway |
| No batch of a link's own signers stops a ledger | Not built. A skipped witness could then never stop it, although its answer would have kept it waiting |
| Such a batch counts only if the witness accepted it at least 2 s before the wait ended | Chosen. A witness that answered had shown it, so in effect this is the check of a skipped one. The 2 s cover the poll's 500 ms and the ledgers' skew |

The witness marks those batches in its answer. The leader decides before it writes the report, so no block computes anything else.

**What is lost.** A true committee or optimistic batch that reaches the witness after the restart no longer stops the ledger by itself. Its relayer's checkpoint still does
(`TestRelayerWithALateLostBatchOfACommitteeStopsTheLedger`). If every relayer dies between the two, the ledger keeps serving, as it did for a batch after the minute;
the sender of a reused ID gets no foreign verdict (`TestLostBatchThatStopsNoLedgerGivesNoForeignVerdict`). That is within the limit on volume snapshots. The stop never prevented the first reuse.

**What stays.** A batch that is forged during the outage keeps the ledger waiting, or stops it if that witness was skipped or was cut off for the last 2 s of the wait.

A light client's batch still stops its sender, and a revocation does not end that. Two of 600 seeds reach it, with stolen validator keys and with a hub whose validators lie.
The promise excludes both, and dropping that evidence too would lose true detections. So `false_stop` exempts a batch of the ledger's own validators, and no committee's.

**Changed tests.** Those of the dismissal now forge with the validators' keys, and their outage lasts 5 s.
