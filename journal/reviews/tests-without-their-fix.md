# Tests that had not been seen to fail

A model reviewer, who wrote none of these tests, undid one part of a fix at a time and ran its tests. The reviewer's own edits have had no second reader.

| Tests | Edits | Passed all the same | Fails now |
|---|---|---|---|
| Archive | 10 | The copier reports a saved tail as a gap; a lookup reports a restore's offset as missing records | `TestCopierReportsNoGapForTheRecordsOfASavedTail`, `TestOffsetOfARestoreIsNoDefect` |
| Audit | 7 | A later batch's claim counts for an earlier hop | A case of `TestValidHistoriesAreClean` |
| | | The follower does not refresh the registry | **None.** Probably the client's own discovery is faster |
| `TestDiagnose` | 10 | A leader that applies nothing does not make its ledger `stuck` | A new case |
| The client's arrivals | 7 | The latest attempt is not traced once an earlier one has arrived | `TestHopsAreThoseOfTheLatestAttempt` |
| The client's keyed limit | 2 | | |
| test/status and the explorer's server | 6 | | |
| `TestGeneratedKeyIsReplacedOnceAfterARefusalOfItsTime` | 6 | | |
| `TestClientWithAClockThatIsAhead` | 6 | A new producer does not sign again after `rolled_back`, or does without a poll; a reused one does not after an expiry | Two new cases, which delay the transmission. The first case had leaked its mock of `Date.now` into the second |
| `TestBrowser` | 11 | An empty list hides that a ledger does not answer | It waits for the right text. Checks of a cancellation and of the filter are new |

`TestBrowser` also had a race, which failed 2 of 2 runs of its storm alone. It counted the refusals once, when the storm had ended, but a leader [logs the last ones 1 s later](../bugs/health/refusals-not-logged.md).
It now counts them for each comparison, and still requires the exact total.

## Changed tests

| Test | Verdict |
|---|---|
| `TestBacklogOnARateLimitedLinkLeavesTimeForAnotherClient` | Stricter for a producer that resends: it checks every result. `TestSharedTransactionLeavesARateLimitedLinkToAnotherClient` has the dropped case, but checks only the other client's verdict, on one of the two links |
| `ContinueAfterRefusal` in test/promises | Right: that load never repeats a refused message, so the default would end its channels and thin the workload. No rule was loosened. `TestDefaultProducerSkipsNoRefusedMessageAcrossALeaderChange` now covers the default. Without the stop, 68 of its 136 saved messages passed a refused one |
| kj2-detection-missed-for-good | `TestRollbackIsDetectedWhenASkippedWitnessReturns` has the script's partition, calls and limit, on real processes, after a skip. It fails without the relayer's comparison. In both tests, a call must now succeed or get `rolled_back`. A first version also cut the relayers off, and passed without the fix |
| unsigned-revision-stalls-leader | `TestUnsignedRevisionsCauseNoElectionAndDelayNoOtherClient` has the script's load and limits, for a writer and for an administrator. The median send takes 104 ms. Without the early check of signatures it took 1,078 ms in one run, just above the limit, and no election occurred |

## Gaps in the tests of ea271bc

| Gap | State |
|---|---|
| J3 to J7 have no case that only they refuse | Unchanged: [a later rule refuses the same proofs](../decisions/rule-cases.md) |
| The light client's fix has no test on real processes | `TestRestoreWithAnEarlierBlockTimeFreezesNoLink`, which fails without it |
| Nor has the last fix of the clocks | `TestUnchangedClockKeepsARefusedStepAcrossAReboot`, which fails without it. Elections after backward steps are still tested only in virtual time |
| The changed rollback test had no second reader | [It has](changed-tests-rules-3.md) |

## Tests of the fixes after 4201d2d8

Another model reviewer, who wrote none of them, undid each part at e2c397d6. Every test passed without an edit.

| Undone | Fails |
|---|---|
| The ledger leaves a message's key unused after a transient refusal | `TestTransientRefusalLeavesItsKeyUnused`, `TestKeyedBatchContinuesAfterAPause`, `TestKeyedWritesSucceedAfterAPause`, and both cases of TypeScript's `TestTransientRefusalLeavesAKeyUnused` |
| The same for a transaction's key | `TestTransientRefusalLeavesItsKeyUnused`, `TestKeyedWritesSucceedAfterAPause`, and both cases of TypeScript |
| The same for a call that defers | `TestDeferredCallLeavesItsKeyUnused` |
| The Go SDK sets `keeps_keys_unused` | `TestKeyedWritesSucceedAfterAPause` |
| The TypeScript SDK sets it; does not take the refusal for a stored one; does not repeat it by itself | Its test, each time. The last as a timeout |
| `health` bounds the closed channels; the explorer's list of channels reads all | `TestOnlyAListOfChannelsReadsAllClosedOnes`, each time |
| The simulator's checker omits a refused checkpoint | `TestCheckpointOfInactiveKeysIsNotWitnessed` |
| It recognizes a superseded failure | `TestOnlyAnAllowedExecutionSupersedesALostFailure` |
| It withholds that failure from the audit | **Neither.** The new `TestAuditLacksASupersededFailureOnlyOfALostBlock` does |
