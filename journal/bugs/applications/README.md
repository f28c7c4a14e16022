# Bugs: handlers, lending and governance

The open ones are in [known issues](../../../README.md#known-issues). The second column has one Go test that the report names.

| Report | Test |
|---|---|
| [`allowed_senders` was accepted where it restricts nobody](allowed-senders-ignored-for-applications.md) | `TestAllowedSendersNeedAnApplicationThatClientsSendTo` |
| [A large call cost a replica 250 ms](call-input-costs-more-than-its-share.md) | `TestInputWithManyValuesIsRefusedBeforeItIsDecoded` |
| [One client's deferred callbacks delayed those of all others](deferred-callbacks-delay-other-clients.md) | `TestDeferredCallbacksDoNotDelayThoseOfOtherClients` |
| [A deferred deciding vote lost to a later one](deferred-vote-reverses-proposal.md) | `TestDecidingVoteCountsOnArrivalAlthoughNothingCanBeSent` |
| [An action without a value cleared its parameter](governance-action-without-value.md) | `TestKeysThatTheMethodWouldIgnoreAreRefused` |
| [An expired proposal stayed `voting` on an idle ledger](governance-expired-proposal-reads-voting.md) | `TestExpiredProposalIsRejectedOnAnIdleLedger` |
| [Governance lost its automatic resume while no path led home](governance-resume-lost-without-path.md) | `TestResumeRequestWaitsForAPath` |
| [Nothing reminded an operator to activate new versions](inactive-versions-are-invisible.md) | `TestDiagnose` |
| [A restored lender kept a payment for collateral that was gone](kj6-loan-paid-twice.md) | `TestPayerOfALoanWhoseCollateralIsGoneIsRefunded` |
| [Allowed senders of an earlier release blocked other policy changes](leftover-senders-block-policy-change.md) | `TestPolicyChangeAcceptsTheSendersOfAnEarlierRelease` |
| [A loan over a path with a floor above 24 hours could not be closed](lending-cannot-repay-over-slow-path.md) | `TestLoanOverASlowPathCanBeClosed` |
| [Lending and governance ignored keys of other methods](lending-ignores-keys.md) | `TestKeysThatTheMethodWouldIgnoreAreRefused` |
| [A link's rate limit dropped the actions of passed proposals](link-rate-limit-drops-governance-actions.md) | `TestLinkShareRefusesNoSendOfAHandler` |
| [A restored lender kept a payment for collateral that lending 1 had released](loan-repaid-before-upgrade-is-paid-twice.md) | `TestLateFailureOfALiquidationRefundsNoRepayment` |
| [A fan-out that starts by itself stopped for good](governance-fan-out-stops.md) |  |
| [A proposal's report omitted a ledger from the start of its retirement](proposal-report-omits-retired-ledger.md) | `TestReportKeepsTheProgressOfARetiredLedger` |
| [Open: a deferred message that could run expires behind another client's](deferred-message-expires-behind-others.md) | `TestKnownIssueDeferredMessageExpiresBehindThoseOfAnotherClient` |
| [After a power loss, a replay by an edited build changed a confirmed result](edited-build-after-a-power-loss.md) | `TestEditedBuildChangesNoResultAfterAPowerLoss` |
| [After a power loss in a rolling upgrade, the ledger refused both builds](power-loss-in-an-upgrade-refused-both-builds.md) | `TestReplicaOfAnotherBuildJoinsAMajorityThatStartsWithIt` |
