# Bugs: recovery, rollback detection and restore

The open ones are in [known issues](../../../README.md#known-issues). The second column has one Go test that the report names.

| Report | Test |
|---|---|
| [A restore dropped the last final block of its copies](restore-drops-last-block-of-copies.md) |  |
| [A backup counted as an empty disk](backup-inherits-recovering-mark.md) | `TestBackupCopiedOverAStartedEmptyDirectoryIsIntact` |
| [A replica whose log had no block never recovered](blockless-backup-never-recovers.md) | `TestBackupFromBeforeTheFirstBlockCatchesUp` |
| [A reconciliation overtook a producer's buffer](buffered-message-precedes-lost-messages.md) | `TestReconciliationOvertakesNoEarlierOrderedMessage` |
| [A start deleted an intact generation that the manifest did not name](bundle-copy-erases-data.md) | `TestGenerationOutlivesItsManifest` |
| [A copy of the operator's directory wrote the initial marks again](copied-directory-repeats-initial-marks.md) | `TestNewLedgerWaitsForItsNeighbour` |
| [A crash after a majority had set its disks aside needed a forced recovery](crash-after-set-aside-needs-forced-recovery.md) | `TestGroupRecoversFromACrashAfterAMajorityHasSetItsDisksAside` |
| [A disk with the lost blocks that returned before the restore was overwritten, or blocked the restore](disk-returns-before-restore.md) | `TestOneOfTwoHistoriesWithTheSameTermsIsSetAside` |
| [A dismissal of one witness's evidence disabled that of the others](dismissal-disables-other-witnesses.md) |  |
| [A lost batch did not stop a ledger whose backup preceded rules version 3](earlier-rules-backup-hides-lost-batch.md) | `TestLostBatchStopsALedgerWhoseBackupPrecedesRulesV3` |
| [A callback got an empty result after a restore from a backup of rules version 1](empty-result-after-upgrade-restore.md) | `TestReleasedResultOfRulesVersion1IsUnknownToARestoredSource` |
| [After a restore, the Go SDK resent a message that a lost block had executed](expired-resend-duplicates-after-restore.md) | `TestTransactionThatAcknowledgesNothingHasTheLedgersTime` |
| [A failed `bundle` used up the initial marks](failed-bundle-consumes-marks.md) |  |
| [A Go client's first reconciliation failed with `rolled_back`](first-reconciliation-fails-with-rolled-back.md) | `TestReconciliationReplacesAProducerFromBeforeTheRestore` |
| [Forced recovery continued from a lagging disk although an intact one had every block](forced-recovery-skips-intact-disk.md) | `TestForcedRecoveryWaitsForDiskThatMayHaveOnlyCopy` |
| [An idle restored ledger answered `rate_limited` after the restore's date](idle-restored-ledger-stays-rate-limited.md) | `TestLostTransactionIsRefusedAfterARestoreThatUndoesAnAcceptedStep` |
| [A ledger that was restored with the sequencer asked no running ledger](joint-restore-asks-no-running-ledger.md) | `TestReplicaAsksTheLedgerThatOrdersARestoreWithTheSequencer` |
| [An undetected rollback executed a message twice](k1-undetected-rollback.md) | `TestLedgerWaitsForTheOnlyWitnessThatSawItsLostBlocks` |
| [A group that restarts without all its members stays recovering](k13-three-of-four-stay-recovering.md) | `TestKnownIssueAllMembersButOneWaitOnIntactDisks` |
| [Another ledger's unnamed log with only revisions overwrote a ledger](kj15-unnamed-log-overwrites-ledger.md) | `TestUnnamedLogWithOnlyRevisionsOverwritesNoLedger` |
| [After 30 s without its witness, a rolled-back ledger was never stopped](kj2-detection-missed-for-good.md) | `TestEvidenceOutlastsASkippedWitness` |
| [A sender got the verdict of a later message with its ID](kj3-verdict-of-another-message.md) | `TestSourceTellsThatItSavedAReusedIDAfterItsRestart` |
| [Replicas erased the last copy of a ledger, and then started it anew](last-copy-erased.md) | `TestGroupThatLostEveryDiskInTurnDoesNotStartAnew` |
| [Later batches evict a lost batch at a skipped witness](later-batches-evict-lost-batch.md) | `TestBatchesAfterShorterPausesDoNotEvictALostBatch` |
| [Two logs were spliced at the leader's base](logs-spliced-at-the-base.md) | `TestReturnedLeaderDoesNotExtendOtherEntriesAtItsBase` |
| [A rolled-back ledger kept serving although a witness had a lost batch](lost-batch-after-service.md) | `TestPartitionedReplicas` |
| [A restore set aside machine snapshots from before a replacement](machine-snapshot-is-set-aside.md) | `TestRestoreKeepsMachineSnapshotsFromBeforeAReplacement` |
| [A restart of two replicas of four waited for a dead neighbour](minority-restart-waits-for-witness.md) | `TestAbandonedSurvivorDoesNotEndTheWaitOfALaterLeader` |
| [A disk of the lost blocks took over a restored ledger](old-disk-overwrites-restored-ledger.md) | `TestDifferentDigestStopsOnlyAReplicaWhoseLogIsAccepted` |
| [The operator's directory started second copies of the hosts' processes](operator-directory-starts-empty-network.md) | `TestOperatorDirectoryRunsNoBundledProcess` |
| [From a second restore on, a forgotten message executed after a new one](order-broken-at-second-restore.md) | `TestDestinationWithoutTheSecondRestoreRefusesItsIncarnation` |
| [Bundles that were written during an outage started every ledger anew](outage-bundle-starts-ledger-anew.md) |  |
| [A cut between two leaders kept a restarted ledger down](partitioned-leader-blocks-witness-check.md) | `TestWitnessAnswersThroughAProxy` |
| [A reboot corrected the slow clocks of a restore, and a lost key executed twice](reboot-correction-leaves-restore-date-behind.md) | `TestLostTransactionIsRefusedAfterARebootCorrectsSlowClocksOfARestore` |
| [A reconciliation let a Go channel skip a later refusal](reconciliation-resumes-later-stops.md) | `TestRepeatedReconciliationEndsNoLaterStop` |
| [A refused resend blocked a reconciliation](refused-resend-blocks-reconciliation.md) | `TestReconciliationEndsARefusedResendOnlyOfAnUnreconciledClient` |
| [A backup with the old authority issued certificates that no host could load](renew-from-backup-with-old-authority.md) | `TestKnownIssueBackupOfAStoppedNetworkUsesTheOldAuthority` |
| [A restore never ended after a second copy of the backups](repeated-restore-stays-pending.md) | `TestRestoreEndsAgainAfterASecondCopyOfTheBackups` |
| [`replica replace` emptied a disk too early, or not at all](replace-keeps-old-disk.md) | `TestReplicaMovesAwayAndBack` |
| [A rolled-back ledger served although a neighbour had accepted a lost batch](restart-before-the-witness-has-a-checkpoint.md) | `TestOneOfTwoHistoriesWithTheSameTermsIsSetAside` |
| [A restore dropped the blocks of a leader that failed at the start of its service](restore-drops-block-of-brief-service.md) | `TestRestoreKeepsTheConfirmedBlockOfALeaderThatFailedAtItsStart` |
| [A restore waited without a reason while its replicas ran different releases](restore-hangs-during-rolling-upgrade.md) | `TestRestoreDuringARollingUpgradeEndsWithTheUpgrade` |
| [An optimistic link stayed stopped after its sender's restore](restore-leaves-no-proposer.md) | `TestLinkStateUnderRulesV3` |
| [Admitted limits of a restore and of the sequencer](restore-limits.md) | `TestKnownIssueCallbackOfTheBackupsMessageCannotSend` |
| [`ledger restore b` released a rolled-back neighbour, and kept an intact one waiting](restore-of-a-silent-witness.md) | `TestRestoreOfASilentWitnessReleasesNoLedgerBeforeItsAnswer` |
| [A restore kept early messages of rules version 1, and closed its idle channels](restore-of-rules-version-1.md) | `TestRestoreReleasesEarlyMessagesOfRulesVersion1` |
| [Two ledgers waited for each other after a restore](restore-of-waiting-ledgers.md) | `TestRestoreEndsTheWaitOfTwoLedgersForEachOther` |
| [`ledger restore b` released a neighbour that b contradicted](restore-skips-contradicting-witness.md) | `TestRestoreDoesNotSkipAContradictingWitness` |
| [After a reconciliation, an unknown fate was saved before the lost messages](resubmission-precedes-lost-messages.md) | `TestReconciliationSavesNoUnknownFateBeforeTheLostMessages` |
| [A leader that resumed after its peers' restore served the old incarnation](resumed-leader-skips-witnesses.md) | `TestLeaderThatResumesAfterTheRollbackOfItsPeersSavesNothing` |
| [A returned disk's log was appended to other entries of the same term](returned-disk-splices-two-logs.md) | `TestReturnedLeaderDoesNotExtendOtherEntriesOfItsTerm` |
| [A revocation hid a lost batch, and a forged one made every restart wait](revocation-hides-a-lost-batch.md) | `TestKnownIssueForgedClaimMakesARestartWait` |
| [A forged claim made a restart wait after its revocation](revoked-claim-makes-a-restart-wait.md) | `TestKnownIssueForgedClaimMakesARestartWait` |
| [A follower that set its disk aside never recovered](set-aside-after-acknowledgement.md) | `TestFollowerThatStopsAtTheLeadersBaseCatchesUp` |
| [A skip for an intact ledger let a rolled-back one serve](skip-for-another-ledger-ends-rollback-stop.md) | `TestPrintedRemedyForAForgedBatchOutlastsTheNextRestart` |
| [A snapshot deleted a returned disk](snapshot-deletes-returned-disk.md) | `TestSnapshotDoesNotDeleteAReturnedDisk` |
| [A stale comparison blocked a follower](stale-comparison-blocks-prefix-check.md) | `TestFollowerAcceptsAppendsAfterItsStoppedComparisonWasLost` |
| [A ledger that started before its restore kept an uncommitted block](start-before-restore-keeps-uncommitted-block.md) | `TestRunningMemberReloadsItsStateForARestore` |
| [A read that outlasted a stop was answered from the rolled-back state](read-outlasts-stop.md) | `TestReadFailsIfTheStopEndsDuringItsConfirmation` |
| [A resumed replacement set a ledger's last log aside](unchecked-replacement-discards-last-disk.md) | `TestRestoreRemedyNamesDataThatIsSetAside` |
| [A revocation removed the evidence of an idle ledger's rollback](undetected-after-revocation.md) | `TestRevocationThatEndsAStopLeavesTheRestartedLedgerWaiting` |
| [After an upgrade, the operator's directory still started an empty network](upgraded-operator-directory-starts-empty-network.md) | `TestOperatorDirectoryOfAnEarlierReleaseStartsNoInitialDisk` |
| [A replica kept the corrupt data that a backup had found](backup-ignores-corrupt-source.md) | `TestBackupRepairsACorruptSource` |
| [A backup replaced a symbolic link, and left its target stale](backup-replaces-symbolic-link.md) | `TestBackupReplacesTheTargetOfASymbolicLink` |
| [A power loss emptied a bundle that was written or started](bundle-lost-at-power-loss.md) | `TestPublishedBundleSurvivesAPowerLoss` |
| [A restore in a container started a sibling on the wrong volume](container-restore-discards-survivor.md) | `TestVolumeBelongsToOneProcess` |
| [`finish-restore` spent the permit of replicas of 54749450 without sending it](finish-restore-spends-permit-of-last-release.md) | `TestFinishRestoreReleasesReplicasOfTheLastRelease` |
| [A restore from a file was refused or hung in three cases](restore-cannot-be-finished-or-repeated.md) | `TestLedgerThatIsBeingRetiredIsRestored` |
| [A restore dropped a confirmed block of a surviving disk](restore-drops-block-of-surviving-disk.md) | `TestFramesAndSignaturesPerBlock` |
| [A restore kept disks that were older than its backup](restore-keeps-disks-older-than-backup.md) | `TestRestoreReplacesOlderDisksThatHaveHadAnElection` |
| [An interrupted restore could not be repeated after it had skipped an incarnation](restore-interrupted-after-skipped-incarnation.md) | `TestRestoreThatWasInterruptedAfterASkippedIncarnationIsRepeated` |
| [A slow backup filled one disk after another](slow-backup-fills-replica-disks.md) | `TestStreamThatWouldFillTheDiskIsRevoked` |
| [Copies that had run won the election against a newer surviving disk](started-copies-hide-survivor.md) | `TestCopiesThatHaveRunDoNotHideASurvivor` |
| [A torn write of the log's last page could destroy synced records](torn-page-loses-synced-records.md) | `TestWriteThatDestroysItsPagesLosesNoSyncedRecord` |
| [The permit of a restore that 635ed7f had applied reused IDs](unobserved-restore-reuses-ids.md) | `TestPermitOfAnUnobservedRestoreReusesNoID` |
| [Nothing refused a needless restore on several hosts](needless-restore-on-several-hosts.md) | `TestNeedlessRestoreIsRefusedOnSeveralHosts` |
| [Four leads in the storage layer](storage-leads.md) | `TestUnnamedDiskIsCheckedByItsContents` |
| [A challenged claim kept a restarted ledger and its neighbours down](challenged-claim-makes-a-restart-wait.md) | `TestChallengedClaimDoesNotDelayARestart` |
| [`audit` and `test/promises` reported false violations across a restore](checkers-across-a-restore.md) | `TestRestoreExplainsOnlyTheEffectsOfItsLostBlocks` |
| [A rolled-back ledger served although a witness had been shown a lost block](hidden-evidence-of-a-rollback.md) | `TestLowForgedClaimHidesNoLostClaim` |
| [The API's history cache outlived the replica's state](history-cache-outlives-the-state.md) | `TestHistoryCacheDoesNotOutliveItsGateway` |
| [Nothing named a disk that a restore had set aside](set-aside-disk-is-not-named.md) | `TestRestoreAndLossesNameADiskThatWasSetAside` |
| [A power loss during a directory's first opening left a log that was reported as corrupt](power-loss-at-first-open-reports-corruption.md) | `TestPowerLossBeforeEveryWrite` |
| [The dry run of a restore failed although the restore succeeded](dry-run-fails-for-a-waiting-ledger.md) | `TestDryRunAcceptsALedgerThatWaitsForTheRestoredOne` |
| [A ledger that was lost without a backup blocked the restore of another](neighbour-lost-without-a-backup.md) | `TestSequencerIsRestoredAlthoughAnotherLedgerHasNoBackup` |
| [Open: a restore leaves an honest proposer removed if another one is left](honest-proposer-stays-removed.md) | `TestKnownIssueRestoreLeavesAnHonestProposerRemoved` |
| [Open: after the loss of every ledger, one missing backup blocks the restore of the others](total-loss-needs-every-backup.md) | `TestKnownIssueLossOfEveryLedgerNeedsEveryBackup` |
| [A forced recovery on volume snapshots did not wait for the surviving disk](forced-snapshots-skip-survivor.md) | `TestForcedVolumeSnapshotsWaitForASurvivor` |
| [Open: a restored source resends its kept messages late](kept-messages-are-resent-late.md) | `TestKnownIssueRestoredSourceLetsKeptMessagesExpire` |
| [A second restore from a newer backup revived a lost message](newer-backup-revives-lost-message.md) | `TestNewerBackupRevivesNoMessageThatWasSentAgain` |
| [A disk of another history replaced the backup, and the report hid that](disk-of-another-history-replaces-the-backup.md) | `TestRestoreIsNotFinishedOnADiskOfAnotherHistory` |
| [`backup` did not say that a retired ledger cannot be restored](backup-of-a-retired-ledger-was-silent.md) | `TestBackupOfARetiredLedgerSaysThatItCannotBeRestored` |
| [The TypeScript restore tests needed an answer within a second](typescript-tests-need-an-answer-within-a-second.md) | `TestClientAcrossOperatorCommands` |
| [A forced majority had no leader if a member without the flag had the longest log](forced-majority-needs-unforced-member.md) | `TestForcedMajorityElectsAnUnforcedMemberWithTheLongestLog` |
| [Open: `audit` reports a shortened window after two restores of a source](audit-reports-shortened-window.md) | `TestKnownIssueAuditTakesAReusedAttemptNumberForAShortenedWindow` |
