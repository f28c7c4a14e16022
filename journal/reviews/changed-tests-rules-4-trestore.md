# Review of the changed tests of restores, clocks, outcomes and the block schedule

A model that wrote none of these changes read each diff. "Ran" marks what it also ran.

| Test | Verdict |
|---|---|
| The scripts `kj3-verdict-of-another-message`, `old-disk-after-restore`, `replace-keeps-old-disk` and `served-before-restore-revision` | As strict. They differ only by `ledger finish-restore`, `ledger reconcile --keys` or a removed `ORIGIN`. Ran: they pass |
| The script `last-copy-erased` | Stricter: it compares every payload, and requires that a replica met the damage. Ran: it passes |
| The Go tests in [changed-tests-rules-4-restore.md](changed-tests-rules-4-restore.md) | As strict or stricter. The fork tests and the full disk's test start their copy like a bundle, which changes only the set-up |
| `TestRemedyOfHealthEndsTheForkOfALostHandover`, which polls `health` since it failed once | The polling hid a defect, now fixed; see below |
| `TestBirthTimeDistinguishesAReusedInode`, `TestForwardClockStepDoesNotStretchTheInterval` | Moved |
| The tests of a ledger that is behind, and those of its metric and finding | The refusal is gone. The successors check the time after the step, in a handler too |
| The committee cases of `TestLostBatchThatArrivesAfterTheWitnessAnswerStopsTheLedger` | Weaker, as the [design](../bugs/restore/lost-batch-after-service.md#only-the-validators-stop-a-ledger-after-its-restart) is. Only disks that look like originals reach that check, which is within the README's limit |
| `TestLostBatchStopsALedgerWhenItsSkippedWitnessReturns`, with 1 s before the leader's restart | It lost the successor that follows at once. `TestLostBatchEndsTheServiceOfASuccessorThatFollowsASkipAtOnce` restores that case at four delays: the successor stops, or waits because it is contradicted. Ran |
| Three tests of pipelining under rules version 3, and four that are pinned to it | The behaviour is gone, and `TestLedgerWithoutFencesGetsNoMessageBehindAnUnansweredOne` has its replacement |
| `TestWaitForABarrierIsNoOverload` | As strict. Ran: it fails if the barrier's wait counts as lag |
| `TestFramesAndSignaturesPerBlock`, `TestStandbyTakesOverAndYields`, `TestOptimisticAgentsThatNobodyWaitsForGetFewWrites` | Their counts follow from the new intervals. The first allows more frames and fewer fsyncs, and no longer runs the default interval |
| `TestDeliveryThatWaitsForFinalityPreventsService`, `TestKnownIssueQueuedAppendsOfAFormerLeaderDelayTheElection`, `TestFirstBlockAfterAcceptedStepHasItsSize` | Only the set-up changed |
| `TestBusyLedgerAndItsAgentsReplaceAHungLeaderInHalfASecond` | Weaker: 570 ms instead of 520 ms, with the longer entries |
| `TestDueTransactionClosesItsBlockEarly`, `TestBatchIsDueWhenItsMessageHasUsedItsBudget` | Deleted with `DueAt` |
| TypeScript's refusal of `idempotencyKey` in a message | That field is valid now, and a misspelled one is still refused |

## The fork that `health` called a lag

A forked ledger never reaches the observer's revision, so the wait for it took 4 s of the ledger's 5 s. The comparison of the revisions had the last second, and its error counted as "no fork".
A pause of `health` for 1.5 s reproduced it in 2 of 2 runs. The comparison now has its own timeout, and a failure is reported as `list_incomplete`.
