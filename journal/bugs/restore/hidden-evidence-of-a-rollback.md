# A rolled-back ledger served although a witness had been shown a lost block

**Found by** model testers (rollback detection). Their three scripts and two expected failures were deleted when [file copies](../../decisions/copied-disks.md) became recognizable.
Volume snapshots that start without `up --await-restore` still reached every case. They are back in `internal/virtualnet/hidden_evidence_test.go`, where each showed its bug before its fix.
All fixes need rules version 5.

## A displaced or refuted claim: fixed

**Symptoms.** A forged claim of a low height replaced the true claim of a lost block, 5 s after it. After a skip of the witness, a revocation of the proposers made the true claim count as refuted.
New claims after a skip replaced it too, without any forgery.

**Cause.** The witness kept one claim per link, and judged it alone. It cannot: a forged claim before a certified checkpoint looks like a true one before a rollback.

| Option | Result |
|---|---|
| Keep the highest displaced claim until a later certified checkpoint | Argued. It covers the low forgery only: a ledger that serves after a skip certifies that checkpoint |
| Never drop a displaced claim | Argued. One forged claim would delay every later restart |
| **The witness keeps claims before gaps, like batches, and the sender ignores those outside its outages** | Chosen. The time of acceptance bounds a forged date |

**Tests.** `TestLowForgedClaimHidesNoLostClaim`, `TestRevocationAfterASkipHidesNoLostClaim` and `TestClaimsAfterASkipHideNoLostClaim`. `TestDisplacedForgedClaimDoesNotDelayARestart` bounds the cost.

**Cost.** Up to 72 claims per optimistic link in the state and in each answer. A forged claim that is dated in an outage, and accepted by a minute after it, delays the next restart until a skip, even after its revocation.
A claim still stops no ledger that serves.

## Another witness's dismissal: fixed

A dismissal stored the hash of a checkpoint, so it also covered that block's batch at a witness that the operator had not named. The hash now includes the witness.
`TestDismissalKeepsTheSameBlockAtAnotherWitness`.

## A committee's batch that arrives after the restart: fixed

**Cause.** A committee's signatures [must not stop](lost-batch-after-service.md#only-the-validators-stop-a-ledger-after-its-restart) a ledger, and the relayer that had the validators' certificate was dead.

**Fix.** The relayer sends the certificate with the batch, as transaction kind 17. The witness does not verify it, and keeps it only if the batch is 100 ms later than its finality. It is in no history and no proof.
The sender's poll gets it in the minute after a restart. Later, a relayer brings it when it starts, takes the link over, or finds its own batch consumed. The sender verifies it like any checkpoint.
A relayer that omits it leaves things as they were.

**Tests.** The committee cases of `TestLostBatchThatArrivesAfterTheWitnessAnswerStopsTheLedger` are back unchanged. `TestRelayerThatStartsAfterAVeryLateLostBatchStopsTheLedger`,
`TestRelayerThatFindsItsBatchConsumedByAVeryLateLostOneStopsTheLedger`, `TestFalseCertificateInAForgedBatchStopsNoLedger` and `TestDeliveryWithACertificateNeedsRulesV5`.

**Cost.** 198 bytes per committee batch with three signatures, on the wire and in the receiver's log: a batch of one short message grew from 254 to 452 bytes. No signature check is added. The effect on the peak was not measured.

## A light client's batch after a minute: open

**Attempt.** The same mechanism, with the batch's evidence as its certificate. The late lost batch then stopped its sender, after 10 minutes too. So did a batch that the validators' keys had forged, which has the same bytes:
`TestSkipEndsTheStopByAForgedBatchForThatRestart` and two cases of `TestForgedBatchStopsNoLedgerOutsideTheLimitsOfARestart` failed, because the skip that `health` prints no longer ended the stop. The attempt was removed.

No rule passes both the case "accepted after a minute" and `TestKnownIssueLostBatchThatArrivesAfterAMinuteDoesNotStopTheLedger`. Giving up the former is possible, since stolen validator keys can stop a ledger anyway,
but it needs a remedy that is a revocation and no skip.

## Also open

- A skipped witness evicts a lost batch after 8 later ones that each follow a pause as long as the outage, while the two ledgers cannot ask each other (`TestKnownIssueLaterBatchesEvictALostBatch`).
  The witness cannot tell those pauses from the outage, so any bounded list has such a run. Claims have the same bound.
- An optimistic batch has no certificate. Its claim precedes it by the window, so it is evidence at the restart, unless that witness is skipped
  (`TestKnownIssueLostOptimisticBatchAfterASkipDoesNotStopTheLedger`). No fix was tried. The committees' fix would add its 198 bytes to every optimistic batch.
