# Bugs: rate limits and shares

The open ones are in [known issues](../../../README.md#known-issues). The second column has one Go test that the report names.

| Report | Test |
|---|---|
| [One batch passes a link's rate limit as a whole](batch-exceeds-link-rate-limit.md) | `TestKnownIssueOneBatchExceedsTheRateLimitOfItsLink` |
| [A source did not know what its destination had dropped](early-quota-overflow-never-recovers.md) | `TestOrderedLoadRecoversFromAnOverflowOfTheEarlyQuota` |
| [A fan-out exceeded the rate limit by its size](fan-out-bypasses-rate-limit.md) | `TestFanOutIsChargedToTheRateLimitInFull` |
| [Enough heavy clients got a light one refused](heavy-clients-refuse-a-light-one.md) | `TestEveryClientKeepsItsMinimumShare` |
| [One client could fill an inbox or a hub's outbox for all others](k4-inbox-and-transit-have-no-client-share.md) | `TestSenderAtItsShareOfTheInboxLeavesRoom` |
| [A source does not refuse sends while a ledger ahead of it is overloaded](k7-overload-not-refused.md) |  |
| [A link's rate limit failed concurrent calls of `Client.Send`](link-rate-limit-fails-concurrent-sends.md) | `TestLinkRefusesNoUnorderedSendOfASharedTransaction` |
| [A send over a rate-limited link failed a client's unrelated writes](link-rate-limit-fails-unrelated-writes.md) | `TestLinkRateLimitFailsNoSingleWrite` |
| [`go test ./...` failed on 2 cores](overload-test-on-two-cores.md) | `TestClientsAtTheirLimitsDoNotDisturbALedger` |
| [One client filled a hub's outbox through several neighbours](transit-share-multiplies-with-neighbours.md) | `TestMemberOfManyOwnersLeavesRoomForAnother` |
| [A small mixed transaction erased its client's debt](mixed-transaction-erases-client-debt.md) | `TestExemptTransactionKeepsItsClientsDebt` |
| [Any client could evade a link's rate limit by omitting the scope](unscoped-transaction-evades-rate-limit.md) | `TestUnscopedSendsDoNotEvadeTheRateLimitOfALink` |
| [A new leader forgot its clients' debts at a rate limit](leader-change-forgets-limits.md) | `TestNewLeaderKeepsTheDebtsAtARateLimit` |
| [Other programs' load lengthened the block interval](other-programs-lengthen-ticks.md) | `TestLoadOfOtherProgramsDoesNotLengthenTheInterval` |
| [A refusal for one destination held a producer's messages to the others](refusal-holds-healthy-destination.md) | `TestRefusalNamesOnlyTheDestinationsThatCrossItsQueue` |
| [A relayer on a slow link uploaded large batches several times](relayer-repeats-large-batches.md) | `TestRelayerOnASlowLinkUploadsLargeBatchesOnce` |
| [At twice a disk's capacity the limit started late, again and again](saturated-disk-is-limited-late.md) | `TestSaturatedDiskIsLimitedInTime` |
| [A standby relayer yielded to a slow primary](standby-yields-to-slow-relayer.md) | `TestStandbyKeepsItsLinksWhenASlowPrimaryReturns` |
| [After an outage of an unrelated link, an overload was limited late, and messages expired](unrelated-outage-delays-limit.md) | `TestUnrelatedOutageDoesNotDelayALimit` |
| [After claims were voided, the source refused sends for an idle link](voided-claims-make-the-source-refuse.md) | `TestVoidedClaimsMakeTheSourceRefuseNothing` |
| [Agents restarted their search for a leader with every request](agents-restart-their-search-for-a-leader.md) | `TestRelayersConnectOnlyToTheLeadersOfTheirLinks` |
| [Both relayers delivered for a saturated ledger](both-relayers-deliver-for-a-saturated-ledger.md) | `TestOneRelayerDeliversForASaturatedLedger` |
| [A producer with RefuseWhenOverloaded accepted 5 to 25 s of backlog](refusing-producer-accepts-seconds-of-backlog.md) | `TestProducerThatRefusesWhenOverloadedAcceptsWhatItsLeaderAdmitsInASecond` |
| [A call that sent nothing waited for a link's rate limit](call-waits-for-debt-of-sends.md) | `TestCallDoesNotWaitForTheDebtOfSends` |
| [Repeats of idempotency keys used up a link's rate limit](key-repeats-add-debt.md) | `TestRepeatsOfKeysAddNoDebtAtARateLimit` |
| [After a rate limit was lowered, a new leader revived a repaid debt](lower-limit-revives-debt.md) | `TestLowerRateLimitRevivesNoRepaidDebtAtANewLeader` |
| [A limit jumped to 1,024 messages/s whenever its queue was empty](limit-jumps-to-its-floor.md) | `TestLimitOfASlowLinkStaysNearItsCapacityOnceTheQueueIsEmpty` |
| [A limit outlasted the slow period that had started it](limit-outlasts-a-slow-period.md) | `TestBacklogOfASlowPeriodDrainsAtTheCapacity` |
| [A source's new leader filled an overloaded queue again](new-leader-fills-the-queue-again.md) | `TestNewLeaderContinuesTheLimitOfAnOverloadedLink` |
| [A congestion limit misread its link's rate limit](limit-misreads-a-rate-limit.md) | `TestLimitEndsWhenTheRateLimitOfItsLinkRises` |
| [Withheld bursts expired at an idle source, and their debt and pace held back other messages](withheld-bursts-regress.md) |  |
| [Open: the first seconds of a saturated disk are up to 11 s late](saturated-disk-first-seconds.md) | `TestKnownIssueSaturatedDiskCommitsInEverLongerSteps` |
| [A long window fills the proposers' quotas of claims](long-window-fills-the-claim-quota.md) | `TestKnownIssueBusyLinkFillsTheClaimQuotaWithinALongWindow` |
