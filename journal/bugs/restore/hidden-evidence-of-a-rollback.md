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

## A light client's batch after a minute, an optimistic batch, and an evicted batch: fixed

**A failed attempt.** The witness took every late light-client batch's evidence for its certificate. The lost batch then stopped its sender after 10 minutes too. So did a batch that the validators' keys had forged, which has the same bytes:
`TestSkipEndsTheStopByAForgedBatchForThatRestart` and two cases of `TestForgedBatchStopsNoLedgerOutsideTheLimitsOfARestart` failed, because the skip that `health` prints no longer ended the stop.

**What it missed.** The bytes need not be the same. A relayer has read its batch from the sender, and can say so. A thief of the validators' keys can say so too, but can submit a certified checkpoint to the sender anyway, so gains nothing.
The eviction had seemed to need an unbounded list. But no later batch arrives without a relayer that reaches both ledgers, and each relayer compares the witness's certificates with the sender when it starts or takes a link over.
It found none, because the witness kept only those of late batches.

**Fix.** Every protocol's batch has a certificate, and the witness keeps the newest of each link, and the last 8 before a gap.

| Protocol | The certificate | Bytes per batch |
|---|---|---|
| `committee` | As before | No more |
| `light_client` | One zero byte, which refers to the evidence | 4 |
| `optimistic` | From the relayer's cache of publications, or else from the sender. The batch does not wait for it | About 198 |

**Tests.** `TestLostBatchOfALightClientThatArrivesAfterAMinuteStopsTheLedger`, `TestLostOptimisticBatchAfterASkipStopsTheLedger` and `TestRelayerBringsTheCertificateOfALostBatchFromASkippedWitness`.
The tests of forged batches are unchanged. Those of dismissals and of the lists' bounds now deliver their true batches without a certificate, which would stop the ledger before the case that they check.

**Cost.** Those bytes, one encoding of a certificate per batch on each replica, and up to 9 certificates per link in the state. The effect on the peak was not measured.

**Left.** A batch without a certificate has the earlier bounds: below rules version 5, or if the sender of an optimistic batch has certified nothing for its relayer by the time of the delivery.
`TestKnownIssueLateLostBatchWithoutACertificateStopsNoLedger` and `TestKnownIssueLaterBatchesEvictALostBatchWithoutACertificate` show them.
`TestNoDismissalEndsTheStopByTheCertificateOfAnotherWitness` has a dismissal with the current relayer.
