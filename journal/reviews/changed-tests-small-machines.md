# Review of the tests that changed with the work on small machines

Two model testers, who wrote none of these changes, read each against its predecessor at ae6fc3b1. A verdict is by reading, unless it names a run.

## Was weaker, and is corrected

| Test | Change | Correction |
|---|---|---|
| `TestFrequencyCorrectionAndBackwardSlewPassUnchanged` | It skipped the first five minutes and had a tolerance, in all four cases | 0, -500 and -83,333 ppm are exact from time 0 again. `TestCorrectionOfASlowOscillatorPassesAfterOnePeriod` bounds the loss at +500 ppm. That loss had [caused a bug](../bugs/clocks/slow-oscillator-of-a-leader-makes-followers-early.md) |
| `TestUnrelatedOutageDoesNotDelayALimit` | It passes on the old limiter too | `TestOutageOfAnUnrelatedLedgerDoesNotDelayALimit` runs a network. Run: it fails on ae6fc3b1, with 11.3 s against 4.2 s now |
| `TestLenderIsNotRetiredBeforeItsReleaseHasArrived` | It tested only the refusal | It also checks the locked collateral, its release, and the retirement after that. `--abandon-loans` still has only a dry run |
| `TestSaturatedLedgerLeavesTheBacklogInTheOutboxOfItsHeavyLink`, `TestRelayerOnASlowLinkUploadsLargeBatchesOnce` | Their links reported a partial frame every 100 ms. The transport reports only after whole parts of 32 KiB, which at their rates is every 109 and 131 ms | One helper has the transport's rule, and both pass with the same limits. `TestSlowFrameIsReportedBeforeItEnds` tests the transport's part. The links' queues are unbounded and lose nothing |
| `TestRefusedSendHoldsBackNoOtherOperation`, `TestQueuedSendPassesOne...` | 697a0cc2 weakened them, which hid a bug | 7d069e6a restored them |

## Is weaker

| Test | Change |
|---|---|
| `TestFramesAndSignaturesPerBlock` | The limits of fsyncs rose from 22 and 27 to 42 and 52. That is a declared cost, but the test no longer detects a doubling |
| `balance/cluster_test.go` | Same limits. The model is easier in one respect: a late holder sees the others' present load instead of their reports |
| `TestShortQueueAfterAnOutageSetsNoLimit`, `TestSecondQueueOfAnOverloadIsLimitedSooner`, `TestCommonDelayLimitsALateLedgerWithoutEvidenceOfGrowth` | Deleted with their rules. The first guarded that a short queue causes no refusal. `TestLimitsBelowTheCapacityAddNothingToTheTail` covers stalls, but allows refusals in slow periods |
| The two tests of the 25% rule | Deleted with it. A transaction with few messages for a limited queue is no longer exempt, and a producer under `overloaded` keeps its order only per destination |
| `TestRefusalForOneDestinationDelaysNoOther` | It times the save. The known issue timed the callback, which still waits |
| `TestNewLeaderKeepsTheDebtsAtARateLimit` | Stricter, except that it no longer asserts that the first 400 messages are saved |
| `TestLoadOfOtherProgramsDoesNotLengthenTheInterval` | It has a new input, with a control. Its old input, a `NetworkShare` of 0, is not run |
| `sim/false_hints.go` | Limits still start. A false delay that grows as fast as the time is no longer run |

## As strict or stricter

| Test | Verdict |
|---|---|
| `TestLargeBacklogIsPaced`, `relayer/pacing_test.go` | Deleted with the pacer, whose rate was 1.25 to 2.25 times a backlog's rate of creation. `TestBacklogWaitsForNothingButItsReceiver` and `TestLongBacklogDrainsAsFastAsTheReceiverApplies` require 10 times. For a busy receiver, the test of the saturated ledger requires 75% of its capacity, which is no multiple of that rate |
| `TestSlewGainsNoTime`, `TestStartAndEndOfASlewShortenNoDelay`, the simulator's check of windows | Stricter |
| `TestRawClockIsReadOncePerCheckInterval`, the planted bug `clock_step_shortens_window` | As strict |
| `TestSlewOfMostClocksIsReportedAsAStep` | Same limits, more seeds |
| The three tests of hidden survivors | As strict or stricter |
| `TestLeaderLeavesASlowDiskAfterElections`, `TestHungLeaderIsReplacedInHalfASecondEarlyInALoad`, `TestQueuedAppendsOfAFormerLeaderDoNotDelayTheElection` | Stricter |
| `TestLevelOfASteadyLoad` | The expected value for 32 cores changed with the rule. The old case stays, on 8 cores |
| `TestProductSumAgreesWithBigIntegers` | Deleted with its code. The tests of edge points remain |
| `TestStandbyKeepsItsLinksWhenASlowPrimaryReturns`, `TestVoidedClaimsMakeTheSourceRefuseNothing`, the tests of window updates | As strict |
| `TestLimitOfTheCPURisesSlowlyAndEndsWithinHalfAMinute` | About as strict. It also requires refusals for 15 s after the last hint |
| `TestConcurrentSendPassesARefusedTransactionThatMayHaveBeenSaved` | Its set-up moved into a function, unchanged |
| `TestNewLeaderBehindABacklogKeepsItsCapacity` | New, with a lower and an upper bound |
| `TestResendsReachTheLimitsOfTheirSource` | New. It shows that a resend changes the limits' table, but not by how much |

## Open bugs that had no test

Each now has a row in the README, and an expected failure in virtual time or with fakes. The names follow `TestKnownIssue`.

| Test | Result |
|---|---|
| `StreamStaysOnALinkThatIsFullInBursts` | No move in 60 s |
| `FullLinkIsReportedAsAPartition` | Only an answer to a ping counts, although other frames arrive |
| `LeaderWithAFullUplinkHandsOverLate` | 6.3 s at three times the uplink |
| `StandbyProposerMissesShortStalls` | A p99 of 300 ms, against 80 ms after a takeover |
| `LedgerThatIsUnderASecondBehindDoesNotCatchUp` | 800 ms behind after a minute. [The promises](../../docs/reference/promises.md) say that a ledger follows a step above 250 ms by itself if its clocks and a witness agree |
