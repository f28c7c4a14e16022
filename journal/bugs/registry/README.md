# Bugs: revisions, the sequencer and key rotation

The open ones are in [known issues](../../../README.md#known-issues). The second column has one Go test that the report names.

| Report | Test |
|---|---|
| [An abandoned proposal blocked every change at the default sequencer](abandoned-proposal-blocks-revocation.md) |  |
| [One directory forked the registry with its own abandoned proposal](abandoned-proposal-forks-after-restart.md) |  |
| [`registry resume` committed a handover to a key that it lacked](adopted-rotation-locks-out-operator.md) |  |
| [An agent that missed the move of every replica could not learn the revisions](agent-misses-every-move.md) | `TestAgentLearnsOfTheMoveOfEveryReplica` |
| [One dead replica at its first address disabled the push of revisions](dead-replica-disables-revision-push.md) | `TestAgentLearnsOfMovesWhileTheUnmovedReplicaIsDown` |
| [A discarded change blocked another, and was committed later](discarded-change-is-committed-later.md) |  |
| [A bundle of revision 0 had no `revisions/`](first-bundle-lacks-revisions-directory.md) | `TestFirstBundleHasARevisionsDirectory` |
| [Key sets outgrew the size limit of a revision](key-sets-outgrow-a-revision.md) | `TestKnownIssueKeySetOutgrowsARevision` |
| [A second link went live before its signers existed](link-activated-before-its-signers.md) | `TestLinkWaitsForTheProcessesOfAnEarlierChange` |
| [A replica ignored the revisions after a missing file](missing-revision-file.md) | `TestReplicaDoesNotIgnoreTheRevisionsAfterAMissingFile` |
| [A directory's abandoned proposal blocked its revocations and restores](own-proposal-blocks-restore.md) |  |
| [Replaced replicas did not start without the revision files](replaced-ledger-needs-revision-files.md) | `TestReplacedReplicasStartWithoutRevisionFiles` |
| [A ledger that was down during a change decided its backlog under the old registry](restarted-ledger-decides-under-old-registry.md) | `TestLedgerInstallsMissedRevisionsBeforeItDecides` |
| [A restore took the number of a revision that a surviving disk had](restore-takes-number-of-announced-revision.md) |  |
| [Any revision let ordered messages overtake a resend](revision-during-a-resend.md) | `TestUnrelatedRevisionLetsNoMessageOvertakeAResend` |
| [A leader's certificate could not be revoked](revoking-sequencer-leader-blocks-registry.md) | `TestRevocationOfALeadersCertificateReachesItsLedger` |
| [A registry change waited without a timeout for a replica that denied its revision](rollout-waits-for-denying-replica.md) | `TestRevokedReplicaCertificateIsRefused` |
| [`rotate-authority` missed processes on other hosts](rotate-authority-ignores-running-hosts.md) | `TestOperatorDirectoryRunsNoBundledProcess` |
| [Lost revisions were not fetched after `rotate-operator`](rotated-operator-cannot-fetch-revisions.md) | `TestLostRevisionsAreFetchedAfterAHandover` |
| [A client rotation cancelled `archive --take-over`](rotation-cancels-take-over.md) | `TestTakeOverOutlivesAClientRotation` |
| [`profile rotate` stopped a single machine that ran from a bundle](rotation-ignores-local-bundle.md) | `TestRotationWaitsForTheBundleOfASingleMachine` |
| [Two copies that named the same sequencer forked the registry](same-sequencer-forks-registry.md) |  |
| [A restored ledger served its old incarnation](served-before-restore-revision.md) | `TestLedgerThatIsRestoredWithItsOnlyWitnessDoesNotServeItsOldIncarnation` |
| [Stale announcements blocked every sequencer](stale-announcements-block-every-sequencer.md) |  |
| [Two copies of the operator's directory forked the registry](two-sequencers-fork-the-registry.md) |  |
| [Unsigned revisions stalled a leader](unsigned-revision-stalls-leader.md) | `TestRevisionOfAWriterIsRefusedBeforeItIsParsed` |
| [A witness that missed a restore let the restored ledger reuse an ID](witness-without-revision-confirms-old-incarnation.md) | `TestLeaderWaitsForTheRestoreThatAFollowerStartedWith` |
| [Lists and key commands omitted a retired ledger in silence](records-omit-retired-ledgers.md) | `TestListsIncludeARetiredLedgerOrWarn` |
| [A retired ledger ignored roles and rotations, and one that was cut off never learned of its retirement](retired-ledger-ignores-revisions.md) | `TestRolesAndKeysChangeOnARetiredLedger` |
| [A retirement locked the collateral of open loans, and a retired ledger still took calls](retirement-strands-application-state.md) | `TestLedgerWithAnOpenLoanIsNotRetired` |
| [An application's upgrade stopped the running replicas of a retired ledger](upgrade-stops-retired-replicas.md) | `TestBinariesOfARetiredLedgerAreCheckedWhileItRuns` |
| [Replacing the hosts one by one discarded every disk of a retired ledger](host-replace-discards-retired-ledger.md) | `TestRunningRetiredLedgerKeepsItsDataWhileEveryHostIsReplaced` |
| [`archive --follow` never resumed a retired ledger](archive-follow-abandons-retired-ledger.md) | `TestFollowingArchiveResumesARetiredLedgerThatReturns` |
| [`ledger losses` exited 0 with an incomplete list](losses-incomplete-with-pending-sources.md) | `TestLossesFailWhileASourceIsPending` |
| [Four commands named a wrong cause or remedy](misleading-advice-of-four-commands.md) | `TestProofOfAResolvedMessageAdvisesNoWait` |
| [The clients' certificates expired after the renewals that `health` advised](renewal-remedy-omits-clients.md) | `TestHealthReportsExpiringCertificatesOfClientsAndRetiredReplicas` |
| [`resolve` contradicted a retired destination that ran without a quorum](resolve-ignores-retired-ledger-without-quorum.md) | `TestResolutionIsRefusedWhileARetiredDestinationRunsWithoutAQuorum` |
| [A retired ledger that could not serve failed commands that did not name it](retired-ledger-blocks-rolling-restart.md) | `TestRetiredLedgerWithLostDisksFailsNoUpOrRollingRestart` |
| [`host replace` counted the empty disks of rebuilt hosts](host-replace-trusts-rebuilt-hosts.md) | `TestReplacementChecksTheDisksOfAStoppedRetiredLedger` |
| [The two rotations of `TestRegistryKeyRotationAndRevocation` outlasted the challenge window](rotation-test-outlasts-its-window.md) | `TestRegistryKeyRotationAndRevocation` |
| [`host replace` refused the intact disks of a retired ledger that was once recovered](host-replace-refuses-recovered-retired-ledger.md) | `TestDiskOfAnyHistoryIncludesTheZeroState` |
