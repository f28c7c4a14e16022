# Bugs: bundles, placement, restarts and replacement

The open ones are in [known issues](../../../README.md#known-issues). The second column has one Go test that the report names.

| Report | Test |
|---|---|
| [An added ledger never started on hosts of the previous release](added-ledger-never-starts-on-old-hosts.md) |  |
| [An added ledger got the hubs' relayers, both on one host](added-ledger-relayers-share-a-host.md) | `TestAddedLedgersKeepThePlacementRules` |
| [Added processes on a rebuilt machine counted as running from the operator's directory](added-processes-of-a-rebuilt-machine.md) | `TestAddedProcessesOfARebuiltMachineRunFromItsBundle` |
| [Later changes let one host or site stop a group](additions-ignore-placement.md) | `TestAddedLedgersKeepThePlacementRules` |
| [`bundle` forbade the next start of a running replica](bundle-evicts-running-replica.md) | `TestBundleKeepsAReplacedReplicaInTheOperatorDirectory` |
| [A later bundle overwrote the manifests of running replicas](bundle-hint-erases-every-ledger.md) | `TestCopiedBundleKeepsTheData` |
| [An old copy of the operator's directory bundled revoked certificates](bundle-installs-revoked-certificates.md) | `TestBundleOfAnOldDirectoryHasValidCertificates` |
| [`bundle` silently omitted the active signing keys](bundle-omits-current-signing-keys.md) | `TestBackupWithoutSigningKeysWritesNoBundle` |
| [Later bundles omitted a replica that ran from the bundle](bundle-omits-replica-that-it-runs.md) | `TestBundlesOfARestoredOperatorDirectoryIncludeAReplacedReplica` |
| [Concurrent rolling restarts livelocked while a member hung](concurrent-rolling-restarts-livelock.md) | `TestRestartWithdrawsWithoutWaitingForAPausedMember` |
| [Concurrent rolling restarts stopped several replicas at once](concurrent-rolling-restarts.md) | `TestConcurrentRollingRestartsRunInSequence` |
| [A leader counted dead followers as running](dead-followers-count-as-running.md) | `TestRestoreKeepsTheConfirmedBlockOfALeaderWithSilentFollowers` |
| [The earlier name of a machine bypassed placement](earlier-host-name-bypasses-placement.md) | `TestAddressOfSeveralHostsIsRefusedForAnother` |
| [A replica on a high port blocked `ledger add`](high-port-blocks-additions.md) | `TestLedgerIsAddedAfterAMoveToAHighPort` |
| [The check of staged keys ended with the client `admin`](key-check-needs-admin-client.md) | `TestStagedKeysAreCheckedWithoutTheDefaultClient` |
| [Killed handovers left operator keys behind](killed-handover-leaves-keys.md) | `TestKeyOfAnInterruptedHandoverIsDeleted` |
| [`up` could fail on the port of a process that had just been killed](killed-process-holds-its-port.md) | `TestCrashesUnderLoadLoseAndRepeatNothing` |
| [A single machine's bundle started empty copies of an added ledger](local-bundle-shadows-added-ledger.md) | `TestSingleMachineBundleOmitsProcessesOfTheOperatorDirectory` |
| [`ledger add` preferred a lost host](new-ledger-placed-on-lost-host.md) | `TestAddedLedgerAvoidsALostHost` |
| [An old bundle could not send after a ledger of seven had moved](old-client-bundle-cannot-send.md) | `TestFirstSilentReplicaStartsADiscovery` |
| [A moved replica's old host probed with its revoked certificate](old-host-probes-with-revoked-certificate.md) | `TestReplicaMovesAwayAndBack` |
| [One late probe refused or discarded a replacement](one-probe-refuses-replacement.md) | `TestReplacementWaitsForAReplicaThatMissesAProbe` |
| [The identity `operator-tool` cannot be revoked alone](operator-tool-has-no-record.md) | `TestOperatorToolIsInNoBundleAndEndsWithItsAuthority` |
| [Queued rolling restarts timed out although the queue advanced](queued-rolling-restarts-time-out.md) | `TestRestartTimeoutAppliesToEachPredecessor` |
| [A resolution without the SDK contradicted the destination](raw-resolution-contradicts-destination.md) | `TestResolutionAgreesWithTheDecisionOfTheDestination` |
| [An address with two host names could get a third](renamed-host-bypasses-placement.md) | `TestAddressOfSeveralHostsIsRefusedForAnother` |
| [`certificate renew` undid the certificates of a pending revocation](renew-undoes-pending-revocation.md) | `TestRenewalNeverLowersAGeneration` |
| [A replaced authority issued certificates](renew-with-replaced-authority.md) | `TestReplacedAuthorityIssuesNothing` |
| [`certificate renew` wrote revoked certificates without the revision files](renew-writes-revoked-certificates.md) | `TestRenewalNeverLowersAGeneration` |
| [`replica replace --address` bypassed the placement rule](replace-address-bypasses-placement.md) | `TestReplacementResolvesHostsAndAddresses` |
| [`replica replace` counted cut-off replicas as current](replace-counts-cut-off-replicas.md) | `TestReplacementDoesNotCountReplicasThatAreCutOff` |
| [A supervised replica kept its old ports](replace-under-supervisor-keeps-old-port.md) | `TestSupervisedReplicaIsReplaced` |
| [A resolution turned an application error into a success](resolve-turns-error-into-success.md) | `TestResolutionAgreesWithTheDecisionOfTheDestination` |
| [The announcement of a restart had its caller's owner and umask](restart-file-has-wrong-owner.md) | `TestRestartAnnouncementCreatesNoFile` |
| [`registry resume` left a replaced replica stopped](resume-leaves-replica-stopped.md) | `TestInterruptedReplacementResumes` |
| [A resumed replacement left the replica on its old ports](resumed-replace-keeps-old-port.md) | `TestInterruptedReplacementResumes` |
| [A later command committed a killed replacement without its check](resumed-replace-skips-quorum-check.md) | `TestInterruptedReplacementIsDiscardedWithoutAQuorum` |
| [A returning host ran its replaced replica](returning-host-runs-replaced-replica.md) | `TestReturningHostStopsItsReplacedReplica` |
| [A revocation missed the certificate of a killed one](revoke-keeps-certificate-valid.md) | `TestRevocationEndsTheCertificateOfAnInterruptedOne` |
| [A revocation's threshold let one host stop a committee](revoke-threshold-bypasses-placement.md) | `TestRevocationRefusesAThresholdThatLetsAHostStopTheGroup` |
| [A rolling restart counted a paused agent as ready](rolling-restart-counts-paused-agent.md) | `TestRollingRestartDoesNotCountAPausedAgent` |
| [An agent with a revoked certificate counted as ready](rolling-restart-counts-revoked-agents.md) | `TestAgentWithARevokedCertificateIsNotReady` |
| [The lock of a rolling restart was invisible while its process was down](rolling-restart-lock-lost-while-member-is-down.md) | `TestRestartWaitsForAMemberThatAnotherRestartHasStopped` |
| [A rolling restart started a replica that `down` had stopped](rolling-restart-starts-stopped-replica.md) | `TestRestartSkipsAProcessThatWasStoppedMeanwhile` |
| [A rolling restart stopped a ledger whose neighbour was down](rolling-restart-stops-ledger.md) | `TestRollingRestartWithinTheFinalityDelayNeedsNoWitness` |
| [Two races of the start file caused false gaps](start-file-races.md) |  |
| [A unanimous threshold let every host stop a group](unanimous-threshold-bypasses-placement.md) | `TestUnanimousThresholdIsRefusedOnSeveralHosts` |
| [On dedicated hosts, a documented restore still granted a refunded loan](uncommitted-block-applied-on-dedicated-hosts.md) | `TestSurvivorWithoutTheRevisionFileAppliesNoUncommittedBlock` |
| [A ledger that had never started kept restarted ledgers from serving](unstarted-ledger-blocks-network.md) | `TestRestartedLedgerDoesNotWaitForTheNeighbourOfAPendingLink` |
| [`up` did not wait for replicas that already ran](up-does-not-wait-for-running-replica.md) | `TestUpWaitsForReplicasThatAlreadyRun` |
| [`up` on a returning host probed with the replaced replica's certificate](up-probes-with-replaced-certificate.md) | `TestUpOnAReturningHostProbesWithAValidCertificate` |
| [`up` silently skipped a replaced replica of its own host](up-skips-replaced-replica.md) | `TestUpFailsIfItsHostLacksTheKeysOfAReplacement` |
| [A restart that waited for a hung member blocked the restart of that member](waiting-restart-blocks-repair.md) | `TestWaitingRestartAllowsTheRestartOfAPausedMember` |
| [A blocked log output stopped a ledger, and `/readyz` ignored a stalled disk](container-ignores-log-and-disk.md) | `TestBlockedLogOutputDropsAndCountsLines` |
| [Commands read a field that 635ed7f lacks as false](earlier-release-reads-as-false.md) | `TestHostReplacementDuringAnUpgradeCallsNoIntactDiskLost` |
| [Three frames had changed under rules version 4](frames-differ-from-54749450.md) | `TestHeartbeatWithoutATickLevelIsThatOfRelease54749450` |
| [A rolling restart counted a drained host as ready](rolling-restart-ignores-drain.md) | `TestDrainedHostStopsAndIsReplacedWithItsAgents` |
| [A member that was declared lost never rejoined](declared-lost-member-never-rejoins.md) | `TestMembersThatWereDeclaredLostRejoin` |
| [The audit reported a correct resolution of a failed message as a violation](audit-rejects-resolution-as-failed.md) | `TestResolutionAsFailedAgreesOnlyWithAFailure` |
| [A transport test timed out on overloaded cores](stalled-peer-test-times-out.md) | `TestStalledPeerBoundsTheQueueAndBlocksNoOtherPeer` |
| [`chaos random` exited 1 without a violation](chaos-fails-without-a-violation.md) | `TestDeadlineInsideAReadIsReportedAsADeadline` |
| [`up` on empty disks waited two minutes, and did not name the first start](up-misses-a-first-start.md) | `TestBundleThatIsInstalledAgainStartsNoLedger` |
