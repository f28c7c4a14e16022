# Review of the tests that changed with overload control, pacing, balancing and retirement

## Problem

The work from 9a6fbb7e to c5475837 changed tests, checkers and scenarios together with the system. A test may be replaced only by one as strict. This is the second reading of
that difference, without the tests of first starts, restore permits and witnesses, which have their own review. A verdict is from reading unless a run is named.

## A link's rate limit failed writes

635ed7f documents that a link's rate limit neither refuses nor delays a keyed write, and that all sends but a producer's "are saved at once". `TestLinkRateLimitFailsNoSingleWrite` held that
at 1 message/s. It had been moved to 300/s, at which 900 sends fit into the request timeout. The changelog named the break.

| 900 concurrent calls of `Send` at a limit of 1/s, real processes, one run each | Before | After |
|---|---|---|
| The SDK of 635ed7f, on an upgraded network | 53 failed with `rate_limited` after 20 s | All saved in 0.2 s, and so were 20 more after 8 and 16 s |
| The new SDK | None had failed, and they had not finished, after 100 s | Not run again |

With a scripted ledger, the new Go SDK failed `Send`, a keyed `Send` and `SubmitTransaction` whenever the client's debt exceeded the request timeout. The TypeScript SDK had the same rule. A `Send` to another
destination also stayed behind the refused one if it had been queued before the first refusal.

| Option | Result |
|---|---|
| Save every send, and withhold its attempt until the link has room | It alone keeps both the old promise and the other clients' latency. Not built: it changes what a block computes |
| Admit one transaction after some seconds of refusals | Rejected by calculation: a client could then send 4,096 messages in each interval |
| Refuse no transaction without a scope, which only an earlier SDK signs (chosen) | Its programs behave as they did, and so does their known issue, `EarlierSDKExceedsARateLimitedLink`. A client can claim that exemption on purpose. The limit for a growing queue still applies to it |
| The new SDKs do not count the wait for a rate limit towards their timeout (chosen) | The write is late and does not fail. A context still ends it |
| A queued `Send` moves to its destination's own producer after 1 s behind such a wait (chosen) | Sends to the limited destination stay, so they remain paced |

So a program that is rebuilt with the new SDK is delayed where it was not. No fair refusal at the source avoids that.

## Verdicts

| Test or checker | Verdict | Action |
|---|---|---|
| `TestLinkRateLimitFailsNoSingleWrite` | Weaker | The fixes above, `TestRateLimitOfALinkFailsNoWriteAtItsTimeout`, `TestQueuedSendPassesOneThatWaitsForTheRateLimitOfAnotherLink` and a TypeScript test. It stays at 300/s, because 1/s now takes 15 minutes |
| `TestLinkRateLimitIsNotStoredUnderAKey`, which ignored the limits; `submitHeavy`, which repeated `rate_limited` | Weaker | Both are restored. The first fails without the exemption |
| `TestProducerSavesUnorderedMessagesInOrderOverARateLimitedLink` | Accepted | Only the producer with `RefuseWhenOverloaded` repeats, and 635ed7f documents that refusal. The order is still checked |
| `TestRateLimits`, 120 to 150 | Weaker in the first seconds, with a new bound for 16 s | Light clients pass a debt by design. The old bound is `SmallBatchesPassALinkInDebt` |
| `congestHub` and `startTraffic` ignore the limits | Accepted | They test a full outbox and a slow link, which several sources still cause |
| The audit accepts `cancelled` for an expire attempt | Weaker: in every network, and also after the deadline | It now needs a retiring end, and the deadline must not have passed. A new case fails without the first condition |
| The promise checker accepts `cancelled` | Accepted | Only for flows whose end has reached the cancelling phase. For those it does not check that the cancellation followed that phase |
| Verifier rule P9 | Accepted | The destination's quorum signs the verdict, and the destination refuses an early expire attempt outside that phase. A case after the deadline is refused |
| `Registry.ApplyAll` | Accepted | Each revision names the hash of its predecessor's signed bytes, the last one and every handover are verified before any record is merged, and each signed root is compared. A forged revision therefore has no effect. One that is invalid by itself needs the operators to sign it and its repair, and a ledger installs revisions singly |
| The deadline scenarios judge a channel's first failure | Accepted | Its successors fail by the channel's rule, and have their own figure |
| The overload and neighbour scenarios: 2 to 3 s, 90 to 85%, 10 to 15 s, 500 ms to 1 s, no target for the first refusal | Weaker | They are now the stated requirements. The old figures are not met |
| `BenchmarkReplay` compares totals | Weaker, accepted | The digest depends on the grouping into entries. It is a benchmark, and `test/compatibility` compares the digests of recorded blocks |
| `TestLargeBacklogIsPaced`, 2 s for 4 | Accepted | The old form was run, and fails because all 500 messages execute within 4 s. The fixed speed was removed on purpose, and the time for completion fell from 10 to 6 s |
| Three tests without link reports | Accepted | They need a backlog in the outbox. The old forms of two pass, and that of the long backlog runs again. The proposer's finds 146 of its 300 checkpoints |
| The relayer's unit tests, `TestRateOfResendsFollowsTheLoadOfTheNewPath`, the detector's end of a stop | Accepted | They tested mechanisms that are gone, and their replacements assert the new ones. Flapping has `TestLinkThatAdvancesInBurstsStopsOnce` |
| `TestBusyLedgerAndItsAgentsReplaceAHungLeaderInHalfASecond` | It had lost five of its eight combinations | All eight are back and pass, beside four with long finality delays |
| `TestLeaderWithAnUnwrittenVoteHandsOverEarly`, `TestFailoverReadsPendingBlocksInBoundedEvents` | Stricter | The first one's old fault now has 100 ms in `TestFollowerWithAStalledDiskLosesTheElection` |
| The governor's test accepts the next level | Weaker: 96% of an hour is at the exact level, against 98% | It now also requires 95% there. The next level adds at most 43% to the interval, against 100% before |
| `TestGenuineHopsCoverNoForgery`, the cover path cases, `TestEveryReplicaVerifiesTheEvidenceThatItForwards` | As strict | The group's own result is checked again, a false cover path with an altered payload is refused, and forwarded evidence is verified |
| The simulator and its planted bugs | No new exemption | |

Three open bugs got a row and an expected-failure test: `LightClientWaitsBehindAHeavyOne`, `LoadOfOtherProgramsLengthensTheInterval` and `HungLeaderIsReplacedLateAtTheStartOfALoad`.

`TestUnansweredTransactionBehindARefusedOneStopsItsChannel` failed once at a load average of 100, and in none of 72 further runs. A heartbeat had ended the stalled session while a transmission had no
answer yet, so the unknown fate was correct. Its ledger now sends no periodic heartbeats, and its assertions are unchanged.
