# Bugs: paths, resends and relayers

The open ones are in [known issues](../../../README.md#known-issues). The second column has one Go test that the report names.

| Report | Test |
|---|---|
| [The backoff grew although every probe was answered](answered-probes-increase-backoff.md) | `TestAnsweredProbesCauseNoBackoff` |
| [Only the probe took a slow path in time](backlog-expires-behind-slow-probe.md) | `TestWholeBacklogTakesTheSlowPathBeforeItsDeadline` |
| [One client's backlog on a rate-limited link expired another's message](backlog-expires-other-client.md) | `TestKnownIssueSeveralSourcesExceedARateLimitedLink` |
| [An ordered channel with mixed send options recovered slowly](channel-across-groups-stalls.md) | `TestChannelAcrossGroupsIsResentInOrder` |
| [Messages to a dead hub starved the failover around it](expiries-to-dead-ledger-starve-failover.md) | `TestMessagesToADeadHubDoNotDelayTheFailoverAroundIt` |
| [An expiry moved a group from a working path to a dead one](expiry-leaves-working-path.md) | `TestShortTimeoutsGetPastADeadCandidate` |
| [An extended resend was slower than its load](extended-resend-never-catches-up.md) | `TestResendCatchesUpWithALoadAboveTheTimerBudget` |
| [A dead hub's full outbox refuses sends that have another path](full-outbox-blocks-failover.md) |  |
| [A send bypassed a congested hub's full outbox to a dead hub](full-outbox-bypass-selects-dead-hub.md) | `TestFullOutboxDivertsNoSendToAnUntestedPath` |
| [An idle ordered channel copied a dead alternate path](idle-channel-copies-dead-alternate.md) | `TestIdleChannelGroupCopiesNoRouteWithoutARecentOutcome` |
| [Signers did not learn a link while their ledgers were down](idle-proposers-miss-link.md) | `TestSignersLearnALinkWhileAllOfTheirLedgersAreDown` |
| [An idle stream waited out a slow detour](idle-stream-waits-out-a-slow-detour.md) | `TestIdleStreamLeavesASlowDetour` |
| [An ordered backlog never drained after an outage](k7-ordered-backlog-never-drains.md) | `TestDrainIsBoundedPerBlock` |
| [Resending a failed message dropped its pinned path](kj11-resend-drops-pinned-path.md) | `TestResendKeepsOnlyPinnedPaths` |
| [A large advance left every later message without an outcome](large-advance-leaves-no-outcome.md) | `TestAdvanceIsRefusedUnlessTheDestinationAcceptsItsSequence` |
| [A late attestor put dead ones back among the preferred signers](late-attestor-prefers-a-dead-one.md) | `TestLateAttestorDoesNotMakeASilentOnePreferred` |
| [Channels with mixed timeouts cycled through dead hubs](mixed-channels-cycle-through-dead-hubs.md) | `TestChannelsWithMixedTimeoutsDoNotCycleThroughDeadHubs` |
| [Channels in overflow groups were resent out of order](mixed-timeout-channels-never-recover.md) | `TestChannelsWithMixedTimeoutsRecoverFromAFailover` |
| [A group failed over to a path that was too slow for its shorter timeouts](mixed-timeouts-take-too-slow-path.md) | `TestShortTimeoutsDoNotFailOverToAPathThatIsTooSlowForThem` |
| [New channels with two timeouts kept starting on a dead hub](new-channels-start-on-dead-hub.md) | `TestNewChannelsDoNotStartOnADeadHub` |
| [After an accepted step on a restored ledger, new TypeScript keys failed for up to 30 s](new-keys-fail-after-accept-clock.md) |  |
| [A backlog drained at a fixed speed on an idle network](new-message-expires-after-outage.md) | `TestLongBacklogDrainsAsFastAsTheReceiverApplies` |
| [New sends leave no outbox capacity for resends](new-sends-starve-resends.md) |  |
| [One message on a slow path switched off failover for its stream](no-failover-behind-slow-message.md) | `TestMessageOnASlowPathDoesNotDelayTheFailoverOfLaterOnes` |
| [An outbox to a dead ledger retained all later checkpoints](outbox-retains-later-checkpoints.md) | `TestOutboxToADeadLedgerRetainsOnlyItsOwnCheckpoints` |
| [Pinned messages with a short timeout stayed on a dead link](pinned-short-timeouts-stay-on-dead-link.md) | `TestPinnedShortTimeoutLeavesADeadLinkForAParallelOne` |
| [Route groups beyond a client's first eight lost their failover](pooled-groups-forget-dead-hub.md) | `TestShortTimeoutFailsOverInAPooledGroup` |
| [An ordered message expires while its predecessor waits for a slow probe](predecessor-waits-for-slow-probe.md) |  |
| [A refused or slow resend delayed or failed other channels](refused-resend-delays-other-channels.md) | `TestBlockedSendsGetTheRefusalWithoutAStreamEach` |
| [Refused resends wrote their payloads to the source's log twice a second](refused-resends-flood-source-log.md) | `TestLargeRefusedResendBacksOffUntilASenderWaits` |
| [A relayer on a slow link requested the same batches for ever](relayer-slow-link-collapse.md) | `TestAgentWaitsForASlowLargeReply` |
| [The messages of a removed link waited for its round trip](removed-link-messages-wait-two-windows.md) | `TestMessagesOfARemovedLinkAreResentAtOnce` |
| [Messages of a link that was replaced before its removal expired](replaced-link-expires-messages.md) | `TestMessagesOfAReplacedLinkAreResentAtItsRemoval` |
| [A resend over a dead path stopped all failover](resend-blocks-failover.md) | `TestResendOverADeadPathEndsInAFailover` |
| [An idle ordered channel kept a dead alternate path](retained-groups-keep-dead-alternate.md) | `TestIdleChannelGroupLeavesAPathThatHasFailedSince` |
| [Long block intervals caused retries and failovers on healthy paths](round-trip-ignores-block-intervals.md) | `TestLongBlockIntervalDoesNotDelayAFailoverPastTheDeadline` |
| [Traffic with a timeout below the round trip never left a dead hub](short-timeouts-never-fail-over.md) | `TestTimeoutBelowTheRoundTripLeavesADeadHubAndReturns` |
| [A group on a slow detour tested only its preferred path](slow-detour-tests-one-path.md) | `TestSlowDetourEndsWhenAnyFastPathReturns` |
| [A large backlog took the slow path too late](slow-path-backlog-exceeds-retry-budget.md) | `TestLargeBacklogTakesTheSlowPathEarlyEnoughForItsResend` |
| [One blocked channel diverted or stalled a client's other channels](slow-predecessor-diverts-other-channels.md) | `TestSlowPredecessorDelaysNoChannelOfTheOverflowGroup` |
| [A standby took over paced links, and honest batches were logged as gaps](standby-takes-paced-backlog.md) | `TestStandbyLeavesAPacedBacklogToThePrimary` |
| [A standby yielded to a primary that was too slow](standby-yields-to-slow-primary.md) | `TestStandbyTakesOverFromASlowPrimary` |
| [Groups that waited for a predecessor left the working path](waiting-groups-return-to-dead-hub.md) | `TestBlockedGroupsDoNotReturnToADeadHub` |
| [A destination deleted a stored message, and its source waited for it](deleted-stored-message-is-forgotten.md) |  |
| [A predecessor waited for a resend past its successor's deadline](predecessor-ignores-successors-deadline.md) | `TestPredecessorsInheritADeadlineAndOtherChannelsDoNot` |
| [A released digest failed the successor of an executed message](released-digest-fails-successor.md) | `TestExecutedPredecessorIsConfirmedAfterALaterWatermark` |
| [Lead: expire attempts carry the whole payload, past every limit](expire-attempts-carry-payloads.md) |  |
| [At a full quota, resends overtook their predecessors, or missed the only path that was fast enough](resends-overtake-predecessors.md) | `TestChannelOnTwoPathsRecoversAtAFullQuota` |
| [At a full quota, a partly pinned channel expired behind its own detour](pinned-resends-overtake-a-detour.md) | `TestKnownIssueAlternatingPinnedPathsExpireAtAFullQuota` |
| [Open: an ordered channel hardly advances while a hub's outbox and `early_bytes` are both full](channel-between-two-full-quotas.md) |  |
| [A message waited 15 s on each of several dead paths](relapse-wait-repeats-on-each-dead-path.md) | `TestMessageWaitsOnceForSeveralDeadPaths` |
| [`TestRerouteAroundFaultyHub` passed only if its slow link was first reported as stalled](reroute-test-depends-on-a-stall-report.md) | `TestRerouteAroundFaultyHub` |
