# Review of the tests that changed with the last finds

A model that wrote none of these changes read each existing test that changed between e2c397d6 and ec61087e. The nine of 7f7d12af have [their own reading](../bugs/restore/forced-snapshots-skip-survivor.md).
A verdict comes from reading alone, unless its row names a run.

| Test | Verdict | Reason |
|---|---|---|
| `TestRerouteAroundFaultyHub`, "passes one packet per second" | **Weaker.** Two new tests have the lost bounds | It waits up to 2 minutes more, also after `stalled`, where the resend is promised at once. After `slow` the manual promises only 2 minutes, so the old 60 s were wrong, and the wait is no bug. On real processes the machine's speed decides the report, and a queue on the bypass also permits the wait. So the bounds are now in virtual time. `TestSourceReroutesAroundALinkThatPassesFewPackets` has the same topology and rate of sends: 5 s after the load for `stalled` (it takes 2.0 s), 60 s for `slow` (45.4 s), and the bypass for new messages. It fails if a stopped link counts as only delayed. `TestBacklogOfASlowLinkIsResentOnceItIsTwoMinutesLate` allows 130 s (126 s), and fails with a `maxDelayedWait` of 20 minutes |
| Its other three cases | As strict | Their added wait is 0 |
| `TestBrowser`, stalled channel | **Weaker, and left so** | A false second red edge passes if it disappears within 60 s. On a busy machine a second edge can be a true report, so one count depends on the machine's speed. It now also names the edge. `TestDiagnose` compares exact findings, but on fixed observations of one link. The second edge of the failed run is still unidentified |
| Seven clients in `operations.ts`, `clock.ts`, `restore.ts` and `scope.ts` | **Weaker in latency only, and left so** | A restored ledger may now take 60 s for a refusal, instead of 1 s, which nothing promises. The assertions are the same, and a try without an answer still fails. Run with an SDK that does not sign again after `rolled_back`: the cases of four of the seven clients fail, and the other three test refusals of keys and reconciliation. "A write without a key that starts before a restore is saved" keeps the default of 1 s, and fails too |
| `TestRegistryKeyRotationAndRevocation` | As strict | The halt now guarantees that the decision follows the rotations. A rotation that ends the window early still fails the audit's `window_shortened`, in every run whose rotations end within the window, which are the runs that could pass before. The halt passes claims, and the message still needs attempt 1 and a valid proof |
| `leases.ts`, the commit behind a rate limit | Stricter | A failed send now fails it. If all sends end first, the unchanged bound fails |
| `TestWaitingKeyedCallsHoldNoneOfAnotherApplication` | Stricter | The known issue's case, with 41 calls that must pass, and a second load. The wait within one application has its own known issue |
| `TestEditedBuildChangesNoResultAfterAPowerLoss` | Stricter | The known issue's set-up, and the whole summary must be equal |
| `TestUnansweredTransactionBehindARefusedOneStopsItsChannel` | Stricter | It no longer omits heartbeats |
| `TestBusyLedgerAndItsAgentsReplaceAHungLeaderInHalfASecond` | Stricter | 520 ms instead of 570 |
| `TestLinkRateLimitFailsNoSingleWrite` | Stricter | The old case remains. It adds one at 1 per second, and the other writes also run during the load |
| `TestDroppedDeferredMessageIsResentWithTheProbes`, `TestLossesOnASlowPathCostOneRoundTripEach` | Stricter | Both add rules version 5. The first keeps its 80 s and its bound, and adds one until the settlement |
| `TestLateBlocksFindTheLevelThatAMachineOfUnknownLoadCanCarry`, `BenchmarkReplay`, `TestDamagedHeaderHidesNoLaterProof`, `TestRetiredLedgerWithLostDisksFailsNoUpOrRollingRestart`, `TestBrowser` (empty lists) | Stricter | Only added assertions |
| test/promises | Stricter | Both exemptions are subsets of the old ones, and three new mutations check that. The edited mutation sets the field that now enables its exemption |
| `TestRestoreIsNotFinishedOnADiskOfAnotherHistory`, added after e2c397d6 | Stricter | It requires the refusal and the backup's message, where the known issue accepted the loss |
| `TestFailedListNamesOrderedMessagesThatBothLogsHavePruned`, added after e2c397d6 | As strict | Its batches are smaller, but it still waits until the logs are pruned |
| `TestRandomScheduleSignsWithTheEpochsAfterARevocation`, added after e2c397d6 | As strict | The seed changed from 1 to 3, so that the first forgeries reach the check of their epoch. The assertion is the same |
| `TestLedgersShareTheLimitOfClosedChannels`, added after e2c397d6 | Deleted | It left with the limit that it tested |
