# The tests that were weaker at 54749450

A model reviewer, who wrote none of these tests or their changes, compared each with its strictest version at e2c397d6. A verdict without a number or a run is from reading.
Tightening one of them found [a race in the Go SDK](../bugs/sdk/transmission-after-not-leader-has-unknown-fate.md).

| Test or checker | Loss | Verdict |
|---|---|---|
| Simulator | A second save or decision is exempt after a skip, or without evidence | **A stricter check would be wrong.** Such a ledger cannot be told from an intact one. The exemption needs a lost block, volume snapshots and no restore yet, and a file copy fails the check. The README has that limit, with `VolumeSnapshotsOfEveryLedgerReuseIDs` |
| Simulator | A restore may drop unserved blocks | **The old check was wrong.** No client has had an answer from them, and keeping them can reuse an ID. A served one still fails, and so does a repeat that is kept without a skip |
| Simulator | A stream with a forged packet leaves the audit | **Never stricter.** The audit takes an ID for one message, which a forgery breaks. The checks of the handlers' record still apply to that stream |
| Simulator | A stop by the ledger's own validators' keys is no `false_stop` | **The old check was wrong.** Their signature above the ledger's head is the very proof of a rollback. Other keys still must stop nothing |
| Simulator | Its operator skips witnesses | **Still weaker, for an open bug.** The wait for a forged claim is `ForgedClaimMakesARestartWait`. The other skips are printed remedies, and all are counted |
| Simulator | Its operator corrects clocks | **A stricter check would be wrong.** Only before a reboot, and for a forward step that no block has stored and no neighbour can show. The README has that limit, with `RebootOfEveryLedgerWithTheSameWrongClocksExpiresEarly` |
| Simulator | It runs no retirement | **Closed:** about a quarter of the seeds end with one |
| Simulator, `test/promises` | No file storage, TLS, API, SDK or drift in the first. No consumer groups, callbacks, power loss, volume snapshots or real window in the second | **Gaps that remain**, but no test had them before |
| `test/promises` | It sets `ContinueAfterRefusal` | **As strict:** that was the earlier default. Its two keyed producers have today's, and `gap_skipped` checks them |
| `test/promises` | It accepts any refusal | **A gap that remains**, as in every release. It checks that a refused message never executes, and prints the counts by code |
| Three scripts and two expected failures of hidden evidence | Deleted | **Back**, in `internal/virtualnet/hidden_evidence_test.go` and `evicted_delivery_test.go`. They are plain tests, except for batches without a certificate, which have two expected failures |
| `TestLostBatchThatArrivesAfterTheWitnessAnswerStopsTheLedger` | No committee | **Back**, at both delays |
| The reproduction scripts that start ledgers from bundles or restore them | Adapted copies | **The old set-ups were wrong:** bundles and copies start only with `ledger first-start` or `finish-restore`, which are fixes, and [the adaptations](permit-review.md#the-changed-tests-and-scripts) add only such commands. The 19 scripts that use one, `last-copy-erased` and `kj3-verdict-of-another-message` pass at 83a06792. They are not in the repository |
| The overload and neighbour scenarios | 3 s, 85% and 1 s instead of 2 s, 90% and 0.5 s | **Still looser, and not run.** They are goals at full size, and no release had the old figures. The product misses even the looser times, which the README lists |
| `TestLinkRateLimitFailsNoSingleWrite` | 300/s instead of 1/s | **Restored.** A second case has 1/s for longer than the request timeout, with writes to other destinations meanwhile. It then removes the limit, because 900 sends would take 15 minutes |
| `TestRateLimits` | 150 instead of 120 | **A bug:** 140 pass. `SmallBatchesPassALinkInDebt` has the old bound, and a row in the README |
| `TestLateBlocksFindTheLevelThatAMachineOfUnknownLoadCanCarry` | 95% instead of 98% at the exact level | **As strict in effect.** It is 95.6% or more, but the levels are finer. The old bound meant at most 2% of the time too fast, which had stayed, and a mean interval at most 2% too long, which is now asserted |
| `TestBusyLedgerAndItsAgentsReplaceAHungLeaderInHalfASecond` | 570 instead of 520 ms | **Restored.** Its 12 seeds take up to 497 ms, and 200 seeds pass |
| `TestDroppedDeferredMessageIsResentWithTheProbes` | 3,003 instead of 1,539 retries | **Restored** until the message is settled: 1,002 under rules version 5, which the test had omitted. Version 4 needs 1,870, and cannot change. The old total was wrong: the settlement shows room, so resending the other dropped messages is right |
| The audit | It accepts `cancelled` in a retirement | **The old rule was wrong** since retirements cancel. It needs that phase at one end, an expire attempt and a deadline that has not passed |
| `test/promises` | The same, without the order | **Tightened.** It fails a cancellation that nobody requested if the source still lacks that phase after reporting it. A real retirement with 841 cancellations was clean. With the probes' requests hidden from the checker, it reported 25 |
| `saved_out_of_order` | Per channel after any `rate_limited` | **Tightened** to what the API allows: only at the source that refused, and nothing may pass an unordered message. A run with 672 such refusals was clean |
| `BenchmarkReplay` | It compares totals | **Restored** for `-group-size 1`, where the digest is defined. All 60 ledgers agree |
| The users of `stopRelayers` | The relayers stop before a backup | **The old set-up was wrong.** A witness could rightly stop the ledger, and so pass the test in place of the permit. `TestRolledBackLedgerStopsUntilItIsRestored` has running relayers |
| `TestLateMessageStaysLateAcrossRetries` | It meets no withheld message | **Restored** by `TestWithheldMessageStaysLateAcrossRetriesAndACancellation`. The reason names the same relay, as stopped instead of late |
| The browser's cancellation | The same | **The old set-up was wrong:** it requires a countdown, and a withheld message has no hop in progress. The new test cancels one, and reads the explorer's API |
| `TestUnansweredTransactionBehindARefusedOneStopsItsChannel` | No heartbeats, and 63 s | **Restored**, in virtual time. The changed set-up had not removed its failures, which were that race |
