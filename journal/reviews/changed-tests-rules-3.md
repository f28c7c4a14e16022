# Review of the tests that changed with rules version 3

A model reviewer, who wrote none of these changes, read the changed and removed lines of the tests, checkers, planted bugs and scripts of ea271bc, up to 2d6d881.
No seed, seed count or test timeout was loosened, no test file was deleted, and models/ is unchanged. The reviewer's own edits have had no second reader.

## Weakened, and restored

| Test | Loss | Now |
|---|---|---|
| `TestUpgradeWithMessagesInFlight` | It activated the new rules and applications first, so the messages on the paused link never settled under the old ones | Runs both ways |
| Planted bug `clock_step_shortens_window` | It also disabled the extension of a window after an outage | Has its two original edits. Seed 127 catches it |
| Planted bug `forward_in_separate_block` | It also removed the accounting of the outbox's size | Has one defect. Seed 4 catches it |
| `TestUnreachableWitnessDelaysServiceAndStopsTheLedgerLater` | Its relayers are off, so the witness gets no newer checkpoints. The test with relayers covered only a light client | `TestEvidenceOutlastsASkippedWitness` covers all three protocols |
| `requireReportedLoss` | It ignored every `unopened` row | Rejects one of another source, or of the stream under load |
| `TestHandlerWithStoppedNetwork` | It matched a prefix of the missing ledgers | Matches the list |

## Still weaker

- **A restarted ledger need not serve unaided.** `TestWitnessCannotProlongTheWait` required service within 13 s. Its successor requires a minute without service, and then a skip. The binding test skips a witness too, and the
  test of fault hooks starts one. That is the cost of [waiting for witnesses](../bugs/restore/k1-undetected-rollback.md).
- **The simulated operator has new remedies, which act as exemptions from progress.** It skips a witness during a restore, after a theft of validator keys, and if the witness's clocks have stepped.
  Those are counted as `run/witness_skipped_*`, not `exempt/`. It also gives a restore's revision to every ledger, so the relayers need not carry it.
- **`reinstateProposers` is wider than its reason.** If a ledger could serve before its restore, it unfreezes all its outbound optimistic links, without a check that a lost height was certified twice. That could hide another freeze.
  It has been removed, because [a restore now leaves a proposer](../bugs/restore/restore-leaves-no-proposer.md).
- **The load of test/promises sets `ContinueAfterRefusal`.** That keeps its workload, so its checker does not see a producer's new default.
- **The fixtures date every transaction.** Undated ones across a restore, as the SDKs of ea271bc send them, are left to the gateway's unit tests.

## As strict or stricter

- The simulator's [exemptions from safety](simulator-exemptions.md) are each within an earlier one. That includes the new `exempt/audit_*` and the lost send that is saved again, whose whole stream was exempt.
  New random draws change the runs of existing seeds.
- The audit checks more claims and messages. Its gap `restored` is new.
- `TestMissingFilesAreCorruption` lost its case of a missing `MANIFEST`. `TestGenerationOutlivesItsManifest` requires the whole data instead of an error.
- The deferred vote's test is pinned to governance 2, and version 3 has its own.
- The other changes add cases, move helpers, adapt fixtures to new interfaces, pass a flag once, or expect rules version 3.

## `TestRolledBackLedgerStopsUntilItIsRestored`

f2bd752 added one wait and changed no assertion. The test was wrong: a response after the backup can name a message that the backup has. The wait made that unlikely, but not impossible.
The test now also waits for the response to a send that began after the backup.

## Scripts that can no longer pass

| Script | Its tests | The script, adapted to the fix and run once |
|---|---|---|
| cli-misstates-what-was-saved, third case | As strict for the documented repeat, since the next ID shows one save. The finality delay is 3 s instead of 8 s | With the suggested flags, the message executes once |
| unsigned-revision-stalls-leader | Stricter on the cause, weaker on the effect: they measure neither elections nor latency | No election. The median send takes 146 ms during a writer's revisions, and 157 ms during an administrator's |
| kj2-detection-missed-for-good | Stricter in its faults (ten gaps, pruning), but in virtual time. With a running witness it does not require the ten calls to succeed | After `ledger skip-witness`, the ledger stops with `rolled_back` before the partition ends, so the script ends in its set-up |

## Later changes

A second model reviewer found the reviewer's own edits and the moved removal `unsigned_revision` as strict as before, and narrowed [one exemption](simulator-exemptions.md).
`TestBacklogOnARateLimitedLinkLeavesTimeForAnotherClient` now covers only producers that resend; the other case is a known issue. [A third reviewer](tests-without-their-fix.md) has read that change, and added tests on real processes for the last two scripts.

## Unproven blocks, reads and mixed releases

A third model reader, who wrote none of these changes, compared them by reading.

| Replaced | Verdict |
|---|---|
| `TestKnownIssueStartBeforeTheRestoreAppliesAnUncommittedBlock` | Its successors assert the same absence, with more faults, sizes and real gateways, but only after a detection and a restore. Its own scenario, a start that no witness contradicts, still applies the block. The known issues of [undetected rollbacks](../bugs/consensus/undetectable-faults.md) show a reused ID, and not that block |
| The exemption `in_block_from_before_rollback` | Stricter: each repeat that is exempt now was exempt before, and the others must be dropped. `mayTruncate` newly accepts a second fork, but only above the backup, before the restore is in force, and if no block in service follows |
| `TestClientTimeSelectsReadByClock` | Stricter for safety: it requires the barrier in both cases. It no longer checks that the client's time reaches the replica |
| The script restore-hangs-during-rolling-upgrade | **Weaker.** It required service with mixed releases, which is still not given. Its successor requires the diagnosis and service after the upgrade, on one host instead of four |

## Changes since 5f74bca

A further model reviewer, who wrote none of these changes, compared each test with its predecessor by reading. The reviewer's two additions have had a [second reading](#second-reading).

| Test | Verdict |
|---|---|
| `TestKeyFromAClockThatIsAheadIsSavedOnceAcrossARestore` | More leads, but it also passed if every key was refused. **Restored**: a key without a lead must be accepted |
| `TestOrderedLoadRecoversFromAnOverflowOfTheEarlyQuota` | Stricter than the script in quota, faults and limits, but with one channel, half the rate, and the fault before the load. **Restored** by `TestFourChannelsRecoverFromAFailoverWithASmallEarlyQuota`, in virtual time and for 70 s instead of 150 s |
| `TestOutageStopsAnOrderedChannel` (1f6d2b3) | The same assertions, and the ledger is up for message 2, so it would save it. The outage now precedes the first transmission; one that answers `not_leader` is no longer a case |
| `TestLinkRateLimitIsNotStoredUnderAKey` | Stricter for saving: all 201 results are checked. No refusal occurs any more, so it repeats no key |
| `TestLinkRateLimitFailsNoSingleWrite` | Allows no failure. The tests of the delay at admission were removed with that delay, and were not compared. The two known issues that it had fixed are as in 5f74bca |
| `TestLongQueryLeavesTheActorToBlocksAndShortQueries` | Stricter: it checks a write, a short query and the state that each query sees. It uses a test application instead of lending's `totals` |
| `TestSlowQueriesGetHalfOfTheActor` | Only the mock's interface changed |
| `TestCopyFromBeforeTheFirstBundleWritesNoInitialMarks`, `TestAgentLearnsOfTheMoveOfEveryReplica`, `TestRollingRestartDoesNotCountAnAgentWithoutItsKey` | Stricter: all marks, every revision, and the error's text with a control. The last no longer checks the finding of `health` |
| `TestKnownIssueTwoSequencersForkThePartitionedRegistry` | The same scenario with one more assertion. The fake `SubmitRevision` is as in 5f74bca again |
| `TestDroppedDeferredMessageIsResentBeforeItExpires`, `TestOutboxToADeadLedgerRetainsOnlyItsOwnCheckpoints` | Stricter. The first has the original workload and requires the execution. The second has 100 batches and delivers them |
| virtualnet's `SignOperations` | No assertion changed. Its keys are never ahead of the leader's time, so the gateway's tests have that case |
| `TestEvidenceOutlastsASkippedWitness`, `TestBrowser` | Added assertions. The storm still requires the exact total |

## The simulator since 5f74bca

A model reviewer, who wrote none of these changes, read them and planted bugs. The reviewer's edits here and in the next section have had a [second reading](#second-reading).

| Change | Verdict |
|---|---|
| `mayTruncate` | **Too wide.** A restore could drop a served block if a waiting leader had proposed it, or if it dated from before the rollback, and reads did not count as service. **Narrowed** to unserved blocks; `TestRestoreMayTruncateOnlyUnservedBlocks` failed before |
| `checkUnprovenBlocks` | It missed a read of a repeated ID before the next block. **Narrowed**; no planted bug shows that case |
| `with_current_disks` | **Too wide.** One forged position excused every later contradiction of that ledger. **Narrowed** to the forged heights and sequences: seed 7 now catches the planted cursor bug, and none before seed 20 did |
| `acceptedHeight`, a settlement without a save, `runWindowClockStep` | Stricter |

Seeds catch a restore that drops served blocks (4) or keeps an uncommitted repeat (156), and a true checkpoint (2), batch (2) or cursor (7) that counts as a contradiction. Three of these are now in the catalog.
**Not caught** by 150 seeds with a rollback: a ledger that ignores its witnesses' statements. The tests of internal/virtualnet have that case.

These exemptions exist now, and ea271bc lacked them. Every other one is within one that it had.

1. **Safety:** a restore may drop unserved blocks above the backup, also blocks from after the rollback. They then have the exemptions of lost blocks.
2. **Detection:** a wait with `rolled_back` counts, where a stop was required. From the rollback to the restore, no check asks whether that contradiction is true.
3. **Progress:** the operator skips a witness for a forged position or stolen validator keys (`with_current_disks`), for a stop by a theft (`after_theft`), and for a slow time (`with_slow_time`, which 02f88d8 widened).
   A client sees those waits, which ended after 5 s on ea271bc. The first is a known issue.
4. **Progress:** like the command, a restore notifies waiting ledgers (`by_restore`) and gives its revision to every ledger.

## Other tests since 024518b

| Test | Verdict |
|---|---|
| `TestSourceRestoredFromOneBackupReportsNoFalseExecution` (95d6ff7) | **Weaker**: its new wait avoided a real bug. **Restored** by removing the wait. It passes 8 of 8 runs, and 4 of 4 with relayers that give witnesses no checkpoint |
| `TestForgedCheckpointWithoutCertificateOnlyDelaysARestart` | **Still weaker** for availability: a revocation ended the wait, and now a skip must follow. That is [the cost of a fix](../bugs/restore/revocation-hides-a-lost-batch.md) |
| `TestBurstOfForgedHopsIsLimitedBeforeItIsApplied` | It passed if no batch was admitted. **Strengthened** by a lower bound |
| retained-groups-keep-dead-alternate | Its successor had one channel, no short timeout and no load. **Restored** by `TestIdleChannelsWithShortTimeoutsExecuteAfterEachFailover`, which fails on 024518b |
| waiting-groups-return-to-dead-hub | Its successor allowed failed messages; **restored**. It has a quarter of the quota and a bound of 2 s instead of 10 s, but from 55 s after the fault instead of 32 s; between those the latency reaches 27 s. The script's own workload passes in virtual time even on 024518b, so the script is back in `test/knownbugs` as an expected failure |
| restore-blocked-by-unchecked-answer | Stricter for a rolled-back ledger, but it lacks the script's reboot. The control, service without any answer, is now forbidden |
| stale-comparison-blocks-prefix-check, crash-after-set-aside-needs-forced-recovery | As strict, in virtual time. All five removed scripts passed once on real processes at 8b00acd |
| `TestRestoreKeepsTheConfirmedBlockOfALeaderThatFailedAtItsStart` | Stricter for safety. A leader that is cut off may now answer `unavailable`; one that is not must confirm |
| `TestEqualPayloadDoesNotResumeAChannelPastOtherFailures` | It allows the first payload, which its predecessor counted. A known issue keeps that case |
| `TestChannelContinuesOnceAnUnknownFateHasExpired` | Stricter: it required a skipped message |
| `TestExpiredKeyedUnknownFateIsNotSignedAgain` and its TypeScript case | As strict for order. They forbid the renewal that their predecessors required, because [it could save twice](../bugs/sdk/renewed-key-saves-second-message.md). resend.ts still required it and failed; it now requires the gap error, and then the same IDs |
| `TestBlockedGroupStaysOnAWorkingPathAndBacksOff` and three tests of pooled groups | Added after 024518b, and deleted with their fixes by 6d11a88. The pooled group is a known issue again |
| The raw resolution | Stricter for clients. The state machine alone is no longer tested |
| The other former known issues, the fixtures of `TestDiagnose`, the unanswered log query, the proposal after a restart, clock.ts and the shared fixture of refused-resend.test.ts | As strict or stricter |

## Second reading

A model developer, who wrote none of them, read the reviewers' edits (218162e, 395b661) and the changes of existing tests from there to 08e95ba. A verdict without a run is from reading.

| Edit | Verdict |
|---|---|
| The key without a lead | Stricter. It fails if every dated key is refused |
| `TestFourChannelsRecoverFromAFailoverWithASmallEarlyQuota` | An addition that was **not seen to fail**: without drop notices it passes, and so does `TestOrderedLoadRecoversFromAnOverflowOfTheEarlyQuota`. `TestBlockedGroupsDoNotReturnToADeadHub` and three other regular tests catch that defect |
| `mayTruncate`, `checkUnprovenBlocks`, `recordRead` | Stricter: each run that they accept was accepted before |
| `with_current_disks` | Stricter. It compares the height or sequence but not the link, and stolen validator keys still excuse every contradiction |
| The binding test's removed wait, the burst's lower bound, the blocked groups' executed count, `TestIdleChannelsWithShortTimeoutsExecuteAfterEachFailover` | Stricter |
| resend.ts | As strict for order and IDs. The sender must now repeat the expired key itself |
| The two tests of a dead hub's full outbox (e4a1c8a) | **Weaker** for availability: they were deleted with their fix, and a known issue has the case. The refusal by a full outbox is still required |
| `TestRevokedReplicaCertificateIsRefused` (2e5e7d1) | As strict for revocations, but **weaker** for rollouts: `client add` now precedes the mock, which avoids a hang. That hang is [a lead](remaining-weaknesses.md), and had no test at 08e95ba |
| `TestReconciliationSavesNoUnknownFateBeforeTheLostMessages` (9ddb458) | The same assertions, for a keyed message instead of an unkeyed one. It fails without its fix. The unkeyed form passed 3 of 3 runs |
| `TestLargeRefusedResendBacksOffUntilASenderWaits` (9ddb458) | As strict. Its first payload exceeded the ledger's limit |
| `TestSuspendedProxyDeliversNoOutdatedAnswer`, `TestPrintedRemedyForAForgedBatchOutlastsTheNextRestart` | Stricter: the first isolates each of three causes, and the second has one more assertion |
| `announceRestore`, `skipRestoredWitness`, .ci/run, test/knownbugs/run.sh | As strict: a new argument, another order and other ports. The remaining changes add tests |

## Changes since 08e95ba

Model testers who wrote none of these changes compared them, mostly by reading.

| Test | Verdict |
|---|---|
| `TestRefusedStepAndRebootAfterARestoreRefuseNoNewTransaction` | **It was not wrong, and e614bf3 inverted it.** It is now `TestKnownIssueRebootSoonAfterARestoreRefusesANewTransaction` |
| `TestUnconfirmedEmptyRevisionIsNotForkedAfterARestart` | Wrong before. Stricter for forks, and weaker for availability, which a known issue lists |
| own-proposal-blocks-restore | Its successor has stricter assertions, but a mock instead of a crash |
| refused-resend-blocks-reconciliation | Its successors lacked `backlog_full`. The Go test has it again, and the TypeScript test does not |
| `TestRevokedReplicaCertificateIsRefused` | Has its original order again |
| `TestKnownIssueLaterBatchesEvictALostBatch` | Longer pauses. Its former workload is a regular test |
| `TestLostRecordsOfAnEarlierIncarnationAreAGap`, and the tests of `health`'s remedies | Wrong before, and as strict |
| `TestClientsAtTheirLimitsDoNotDisturbALedger` | [Skipped on 2 cores](../bugs/limits/overload-test-on-two-cores.md), and unchanged in CI |
