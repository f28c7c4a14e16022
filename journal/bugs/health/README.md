# Bugs: false or missing statements of health, status, lists and the audit

The open ones are in [known issues](../../../README.md#known-issues). The second column has one Go test that the report names.

| Report | Test |
|---|---|
| [A panic of an API handler was logged only at the debug level](api-panic-not-logged.md) | `TestHandlerPanicIsLoggedAsAnError` |
| [The audit checked checkpoints of equal time against one claim](audit-checks-first-claim-only.md) | `TestEachViolationIsDetectedInEveryInterleaving` |
| [`audit --require-settled` passed with stuck messages](audit-require-settled-ignores-messages.md) | `TestRequireSettledCoversMessagesWithoutAHistory` |
| [`health` said that a ledger with a slow barrier saves nothing](barrier-reported-as-leader-lag.md) | `TestWaitForABarrierIsNotTheLeadersLag` |
| [`bench` reported violations when a faster path was added](bench-false-violations-after-link-add.md) | `TestBenchIsCleanWhenAFasterPathIsAdded` |
| [The remedy for a certificate did not install it](certificate-remedy-omits-installation.md) | `TestCertificateRemediesIncludeTheInstallation` |
| [The remedy for a witness's slow clock also skipped the rollback check](clock-remedy-skips-rollback-check.md) | `TestSkipOfAWitnessWithASlowTimeKeepsItsRollbackCheck` |
| [`health` listed a forced recovery or a restore beside a silent replica with every block](empty-disks-remedy-ignores-silent-replica.md) | `TestRemedyKeepsTheBlocksOfASuspendedReplica` |
| [`health` advised a forced recovery for a ledger without any log](empty-ledger-remedy-never-works.md) | `TestForcedRecoveryIsAdvisedOnlyWithALog` |
| [`health` missed a certificate file that its process could not load](expired-certificate-file-is-invisible.md) | `TestExpiredCertificateFileIsReportedBeforeARestart` |
| [False statements in `status` and the explorer](explorer-false-statements.md) | `TestCancellationDoesNotShowTheHopsOfTheDelivery` |
| [An extended challenge window was reported as a late relay](extended-window-reads-as-late-relay.md) | `TestStatusFollowsARestartedWindow` |
| [The failed list omitted messages after a restore of the destination](failed-list-omits-messages-after-restore.md) | `TestFailedListHasFailuresThatTheRestoredDestinationLost` |
| [The list of failed messages reported kept payloads as lost](failed-list-reports-kept-payloads-as-lost.md) | `TestFailedListHasThePayloadsOfMessagesThatFailMeanwhile` |
| [The remedy for a majority of empty disks omitted the backups and `revisions/`](forced-recovery-remedy-omits-backups.md) | `TestRestoreRemedyCopiesBackupsAndRevisionsBeforeTheStart` |
| [The remedy for a majority of empty disks omitted the restore](forced-recovery-remedy-omits-restore.md) | `TestRemedyNamesEveryEmptyLedger` |
| [Nothing named a full disk as the cause of a stop](full-disk-cause-not-reported.md) | `TestFullDiskIsReportedWithoutALog` |
| [`health` blamed its client for agents that ran 2c549c8](health-blames-client-for-old-agents.md) |  |
| [`health` reported a revoked certificate as a partition](health-blames-network-for-revoked-certificate.md) | `TestRevokedCertificateIsNoPartition` |
| [`health` passed a ledger whose disks had stalled](health-misses-stalled-disk.md) | `TestStalledLogWritesShowInTheStatus` |
| [`health` named neither a client at its share nor unreconciled owners](health-omits-refused-clients.md) | `TestKnownIssueOldDiskIsNotNamedAfterTheLeadersRestart` |
| [`health` exited 0 while a restored ledger refused every write](health-omits-refused-writes-after-restore.md) |  |
| [`health` did not name the slow disk that delayed a ledger](health-omits-slow-barriers.md) | `TestSlowDiskOfARequiredReplicaExplainsAStalledLink` |
| [`health` reported a ledger that refused its client as stuck](health-reports-refusal-as-stuck.md) | `TestHealthOfAClientAtItsConnectionLimitIsUnknown` |
| [`health` suggested skipping a witness that was rolled back](health-suggests-skipping-rolled-back-witness.md) | `TestNoRemedySkipsARolledBackWitness` |
| [One client reads an outcome, and another then reads that it is unknown](kj12-outcome-unknown-to-another-client.md) | `TestOutcomeIsUnknownToAnotherClientWhileTheDestinationIsDown` |
| [The search for a page of unsettled messages loaded payloads outside the limit](kj32-unsettled-search-loads-payloads.md) | `TestSearchForACursorCountsTowardsThePayloadLimitOfAPage` |
| [An execution that a restore had lost read as an ordinary pending message](lost-execution-reads-as-pending.md) | `TestExecutionThatARestoreLostHasAnUnknownOutcome` |
| [A member without its signing key passed every check](missing-key-is-invisible.md) | `TestMissingActiveKeyIsReported` |
| [`health` did not name a replica of ea271bc that returned after a restore](mixed-releases-hidden-for-returning-replica.md) |  |
| [Other causes hid `mixed_releases`](mixed-releases-hidden.md) | `TestAgentWithoutTheActiveRulesIsReported` |
| [A settled message had no proof while its destination was down](proof-needs-destination.md) | `TestSourceAnswersForASettledMessageWithoutTheDestination` |
| [`ps` from a client's bundle used old addresses](ps-of-client-bundle-is-stale.md) | `TestReplicaMovesAwayAndBack` |
| [`ps` listed replicas that refused it as stopped](ps-reports-refusal-as-stopped.md) | `TestListReportsARefusedCertificate` |
| [The end of a burst of refusals was never counted](refusals-not-logged.md) | `TestEndOfABurstOfRefusalsIsCounted` |
| [A repeat of the remedy for clocks dismissed evidence of a rollback](repeated-clock-remedy-dismisses-evidence.md) | `TestRepeatedRemedyForClocksDismissesNoEvidence` |
| [A resolved message had "no proof" while its destination was down](resolved-message-denied-a-proof.md) | `TestResolutionAgreesWithTheDecisionOfTheDestination` |
| [`health` listed a restore that another ledger's silent replica made fail](restore-remedy-needs-silent-ledger.md) | `TestRestoreIsListedOnlyIfTheRequiredLedgersRun` |
| [The remedy for a silent witness omitted the clocks](skip-remedy-omits-clocks.md) | `TestEverySkipOfAWitnessRequiresRightClocks` |
| [A status hid that a message needed a resolution, or had one](status-hides-resolution.md) | `TestResolutionAgreesWithTheDecisionOfTheDestination` |
| [`registry status` missed a signed revision](status-misses-signed-revision.md) | `TestStatusShowsAnUncommittedProposal` |
| [Lending's totals stopped answering after an upgrade](totals-too-large-after-upgrade.md) | `TestTotalsOfManyRecordsAreRightThroughoutAnUpgrade` |
| [A message that awaited `resolve` seemed not to have left its source](unknown-outcome-denies-passed-hops.md) | `TestResolutionAgreesWithTheDecisionOfTheDestination` |
| [`up` did not name a revoked certificate](up-hides-revoked-certificate.md) | `TestUpNamesARevokedCertificate` |
| [`up` blamed missing replicas for a wait for a witness](up-misreports-witness-wait.md) | `TestUpNamesTheWitnessThatALedgerWaitsFor` |
| [The remedy for stopped replicas worked on no host](up-remedy-fails-on-every-host.md) | `TestRemedyForStoppedReplicasWorksOnTheirHosts` |
| [`TestBrowser` failed now and then](browser-test-fails-now-and-then.md) | `TestBrowser` |
| [`health` advised revoking both relayers after two pauses of one](racing-relayers-named-as-a-replay.md) | `TestDiagnose` |
| [The manual was false or contradicted itself](manual-contradicts-itself.md) | `TestAddedLedgerStartsOnceAndWithoutALateHost` |
| [A message's page contradicted itself, or advised what cannot work](message-pages-contradict-themselves.md) | `TestBrowser` |
| [The explorer's overhead omitted the destination's commit](overhead-omits-the-destinations-commit.md) | `TestOverheadIncludesTheDestinationsApplyLag` |
| [Reports and remedies that named another cause](remedies-for-another-cause.md) | `TestLostPingsOfAProcessThatWaitsForACoreAdviseCPUFirst` |
| [A million closed channels delayed every diagnosis](closed-channels-delay-every-diagnosis.md) |  |
| [`health` blamed the relayers for an extended window if the link delivered](extended-window-of-a-busy-link.md) | `TestDiagnose` |
| [A full link was reported as a partition](full-link-is-reported-as-a-partition.md) | `TestFullLinkIsNotReportedAsAPartition` |
| [After one false claim, `health` called every challenged claim false](old-false-claim-accuses-a-proposer.md) | `TestDiagnose` |
| [`health` gave a new ledger two wrong remedies](new-ledger-has-wrong-remedies.md) | `TestNewLedgerIsNotReportedAsUnrecoverable` |
| [Reports of stopping processes, containers, pending links and retired replicas](remedies-for-stopping-and-contained-processes.md) | `TestConnectionThatEndsWithoutAReportIsARefusalOnlyOfARefusedClient` |
| [A stalled log file hid the stalled disk](stalled-log-file-hides-the-disk.md) | `TestStalledLogFileDelaysOneLineAndLosesNone` |
| [`health` advised repairing the network or a disk of a process that only lacked CPU](starved-process-gets-repair-advice.md) | `TestStarvedProcessGetsNoAdviceToRepairItsNetworkOrDisk` |
| [A million closed channels exhausted the explorer's memory, and timed out `health --json`](million-closed-channels-exceed-memory-and-timeout.md) | `TestListOfChannelsWarnsOfOmissionsUnderAnyFilter` |
| [`health` did not name a stream whose messages were all withheld](withheld-stream-is-not-reported.md) | `TestKill` |
