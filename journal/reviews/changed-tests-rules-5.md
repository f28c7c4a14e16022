# Review of the tests and checkers that changed with rules version 5

A model that wrote none of these changes read each against its predecessor at 26418dbd. "Run" means that the claim was checked by an edit of the product or the test.

## Was weaker, and is corrected

| Test or checker | Change | Correction |
|---|---|---|
| `TestSlewOfMostClocksIsReportedAsAStep` | Waited 1 s after the slew, to avoid a defect | [The defect is fixed](../bugs/clocks/start-and-end-of-a-slew-shorten-a-delay.md), and the wait is gone |
| `TestRestartsDoNotGrowTheLog` | Synced appends take a page each, so it has larger segments. It checked only the first one's size | The exact size stays, and the bound of three segments for all files is back |
| `TestVerifiersAgreeOnMutatedProofs` | No valid status proof with a digest was mutated any more | It mutates every valid case again, and both verifiers get the case's expectation |
| `TestEverySingleByteChangeFails`, `TestEditingAnyValueFailsAndNamesItsHop` | The original expectation refused an edited ID or digest, whether signed or not | The expectation follows the edit, so only the signatures can refuse it |
| Simulator, `invalid_proof` | Accepted `pruned` from either end, once enough later messages existed | Only from the destination, and only if its history is pruned too. It does not check that this very journey is |
| Simulator, `cancelled_without_request` | Accepted a cancellation in any phase from `cancelling` on, so also after a drained or forced retirement | Only if the run has entered `cancelling` |
| Simulator, unknown outcomes of a forced retirement | Exempt from every rule of the audit | Exempt from none. They may still be resolved, and lack a proof |
| test/promises, reads | Retried `rolled_back` in every run, without a report | It is a failed read again, unless a ledger was restored. `TestRolledBackIsAFailedReadWithoutARestore` |

Seeds 1 to 600 pass with the narrower checks. Their schedules are unchanged.

## Remains weaker, or wider than the manual

| Test or checker | What |
|---|---|
| `TestRegressionSeeds` | No seed replays its bug. Each has a direct test: 212 `TestReleaseOfCopiesDropsAnUncommittedBlock` (run), 542 `TestRecoveredPathIsTriedSoonAfterLongOutage`, 880 `TestChannelAcrossGroupsIsResentInOrder`, 2168 `TestRestoreKeepsTheLastBlockOfCopiesThatHaveRun`, 21783 `TestRelayerBacksOffWhenSubmissionsVanish` |
| Simulator, seeds with a theft | They keep the real number of digests, as before, because the new small one reaches the open `StolenKeysExecuteASuccessorWithoutItsPredecessor`. That avoids a bug in new coverage, and loses none |
| test/promises, after a restore | The exemptions need a restore during the run, and none covers a second execution or verdict. They trust the ledger's `unknown_ranges`. If a source names no range for a stream, all its earlier messages count as lost. Any earlier message of a restored source may wait for an administrator |
| internal/audit, after a restore | A lost send or decision stays a violation. The other exemptions need a restore of a ledger on the path, within the message's lifetime, and count as unverifiable. But a channel that spans a restore gets no report for its first execution or an unexplained closure, however late, and that is not counted |
| Browser cases with faults | The same assertions, each on a new network, because a link stays avoided after a fault. No case sees the residue of another any more. The one that relied on it is split into a stuck and a withheld message |
| `TestKnownIssueRestoreDropsTheLastBlockOfItsCopies` | Fixed. It became regression seed 2168, above |

## As strict, or the old test was wrong

| Test or checker | Change | Verdict |
|---|---|---|
| `TestRecordAfterATornOneNeverReturns` | Two pages later | The same case: it still asserts that the torn record ends at a page boundary |
| `TestUnnamedDiskIsCheckedByItsContents` | Expects `ErrCorrupt`, not a refusal | Intended: that log has lost its manifest, and is set aside. The refusal is asserted for rules version 1 |
| `TestSpentPermitEndsWithItsHistory` | Restarts leaders until the survivor leads | As strict (run): both versions fail without the guard of `getSpentIncarnation`. Neither fails without only its comparison of histories |
| `TestLargePoliciesOfOneClientLeaveRoomInThePool` | 1,000 valid policies for 250 that are now refused | As strict. With small policies it gets no refusal (run) |
| `TestForcedCopiesWaitForASilentOriginal` | A restore waits too | The old test asserted a loss of blocks |
| `TestDiskOfAbandonedHistoryIsSetAside`, `TestRestoreAppliesNoUncommittedBlock`, `TestForcedRestoreReportsTheWaitForATruncation` | Name the absent member as lost | A forced restore now requires that. Same assertions |
| `TestLostBatchThatArrivesAfterTheWitnessAnswerStopsTheLedger` | Committees too | Stricter |
| `TestLostBatchThatStopsNoLedgerGivesNoForeignVerdict` | Removes the certificate | That is the batch of before. The row above has the new one |
| `TestStoredRefusalOfAKeyedSendFencesEveryRepeatOfItsBatch`, `TestKeyedSendStoresNoRefusalOfARateLimit` | Pinned to rules version 4 | Version 5 differed by intent. That rule was removed later, and both run under the current rules again |
| `TestLinkRateLimitIsNotStoredUnderAKey` | Bypasses admission | Same assertions on the block |
| `TestUnscopedSendsDoNotEvadeTheRateLimitOfALink`, `TestPermitOfAnUnobservedRestoreReusesNoID`, `TestSourceProofBindsTheDigest` | Were known issues | Stricter |
| `TestVerifyRequiresTheExpectedDigest`, `TestForgedFutureIDsFailWithConflictUntilTheStreamIsAdvanced`, the vectors in both languages | Pass an expectation | Such a status proof needs one. The refusals without it are tested |
| Simulator, proofs and planted bugs | Expects the ID and digest. `stored_message_never_resent` also removes the storage query | Stricter. The query is a second way to resend |
| test/promises, `outcome_mismatch` and `not_settled` | Other rule or list for the same message | Without a restore, each is still a violation |
| internal/audit, `window_shortened` | Not for a hop with a broken chain | That hop is a violation already, or unverifiable |
| `TestRestoreFromABackupOfRulesV3ActivatesTheNewestRules` | Expects version 4 | Intended: a restore activates only what it needs. The name is outdated |
| `TestRulesAreNotActivatedBesideAProcessOfRulesV3`, test/e2e/registry, `TestDiskFaults`, `TestResumeContinuesAfterCancelledAction` | New version number, text or field | As strict |
| `TestUpgradeWithoutAStop`, `TestRestoreFromAFileOnSeveralHosts`, `TestRetiredLedgerKeepsItsProofsAndIsIgnored`, `TestParseLine`, `TestProbesFollowTheAgeOfTheLastEvent` | More cases, one wait less, or a required exit code | Stricter |
| rollout/apply_test.go, topology/plan_test.go, the expected output of rollouts.md | Deleted | With `topology apply` and `export`, which no release had. `TestAssessmentNamesSmallHostsAndFatalLosses` moved |
| Tests of the history cache, load reports, witnesses, volumes, log records, gaps and `KeyFates` | New parameters or set-up | Same assertions |

## New tests that failed now and then

`TestLogThatIsKeptForAFollowerLeavesFreeSpace` failed 2 of 10 runs on a loaded machine, with up to 1,068,051 bytes: it measured the directory before other goroutines had deleted its segments.
It now waits for them in a synctest bubble, with the same limits, and passed 60 of 60.
