# Bugs: producers, idempotency keys, the SDKs and the command line

The open ones are in [known issues](../../../README.md#known-issues). The second column has one Go test that the report names.

| Report | Test |
|---|---|
| [A bad batch line did not stop its keyed ordered channel](batch-bad-line-reorders-channel.md) | `TestCommands` |
| [JSON and TypeScript input was altered or ignored without an error](batch-lone-surrogate.md) | `TestParseLine` |
| [A refused line without a key did not stop its channel, and a null key counted as none](batch-unkeyed-refusal-and-null-key.md) | `TestCommands` |
| [The CLI and its manual called saved messages unsaved](cli-misstates-what-was-saved.md) | `TestCommands` |
| [A client over 23 h ahead failed every second transaction](clock-skew-skips-ordered-messages.md) | `TestLaterTransactionsAreValidDespiteClockSkew` |
| [`Close` left a connection open](close-leaks-connection.md) | `TestCloseClosesEveryConnection` |
| [`send / true` saved its message and ended without a word](closed-pipe-hides-saved-write.md) | `TestWriteIntoAClosedPipeReportsWhatWasSaved` |
| [`Client.Send` skipped an ordered message whose context had ended](context-timeout-skips-ordered-message.md) | `TestRefusalAfterTheEndOfTheContextSkipsNoOrderedMessage` |
| [An empty flag value counted as an absent flag](empty-flag-values.md) | `TestEveryFlagRefusesAnEmptyValue` |
| [Fixed in part: a later message with the refused payload resumes a stopped channel](equal-payload-resumes-channel.md) |  |
| [An ordered channel continued past an expired or rolled-back message](expired-unknown-fate-skipped.md) | `TestOrderedSendInFlightDoesNotSkipOneThatARestoreRefused` |
| [A full backlog to one ledger stopped ordered channels to others](fence-overflow-refuses-healthy-channels.md) | `TestFenceOverflowRefusesNoOtherChannel` |
| [A flushed producer skipped a refused message of unknown fate](flushed-producer-skips-refused-unknown-fate.md) | `TestStoppedChannelSkipsNoUnknownFate` |
| [A gap in one channel expired a client's other channels](gap-stalls-overflow-channels.md) | `TestGapDelaysNoChannelOfTheOverflowGroup` |
| [A key that was generated during an outage was refused for its date](generated-key-dated-during-outage.md) | `TestClientWithAClockThatIsAhead` |
| [An idle producer with `RefuseWhenOverloaded` refused every message](idle-producer-stays-overloaded.md) | `TestIdleProducerIsNotOverloaded` |
| [An idempotency key is new again after its retention](key-is-new-after-its-retention.md) | `TestKnownIssueKeyIsNewAfterItsRetention` |
| [A repeat of one key cleared the gap of another](key-repeat-clears-gap-of-another-key.md) | `TestRepeatOfAKeyKeepsTheGapOfAnotherKey` |
| [The keyed repeat of a saved message failed with `too_large`](key-repeat-too-large.md) | `TestKeyedRepeatIgnoresALoweredPayloadLimit` |
| [Repeats of keys failed above the keyed limit](key-repeats-fail-above-keyed-limit.md) | `TestKeyedResubmissionWaitsForCapacityOrASlot` |
| [After one timeout, every repeat of a keyed ordered send timed out](keyed-retry-loop-never-ends.md) | `TestRepeatOfAKeyGetsTheResultOfItsResubmission` |
| [Keyed and concurrent sends exceeded a link's share](keyed-sends-bypass-link-share.md) |  |
| [Many concurrent keyed sends failed on a healthy ledger](keyed-sends-livelock.md) | `TestConcurrentKeyedSendsAreSavedOnce` |
| [A client that reached only a revoked replica believed it](kj16-client-believes-revoked-replica.md) | `TestClientThatCanPollOnlyOneReplicaBelievesNoAnswer` |
| [A signed transaction with a long validity ran again after a restore](kj4-first-transaction-runs-again.md) | `TestRestoredLedgerRefusesAFirstTransactionThatALostBlockCouldHaveApplied` |
| [A key from a clock that was ahead was new after a restore](kj5-key-from-a-fast-clock.md) | `TestKeyFromAClockThatIsAheadIsSavedOnceAcrossARestore` |
| [A link's rate limit was stored under an idempotency key](link-rate-limit-blocks-keyed-resend.md) | `TestLinkRateLimitIsNotStoredUnderAKey` |
| [Transient refusals left gaps in a producer's ordered channel](link-rate-limit-skips-ordered-messages.md) | `TestOrderedSendInFlightDoesNotSkipARefusedOne` |
| [A link's share failed sends that ea271bc saved](link-share-only-for-producers.md) | `TestLinkRateLimitIsNotStoredUnderAKey` |
| [After a restore, log cursors skipped entries](log-cursor-skips-entries.md) | `TestRestoreMovesEveryLogAboveTheCursorsOfLostBlocks` |
| [One burst on a rate-limited link kept a producer stalling](one-burst-throttles-producer-indefinitely.md) | `TestRateLimitOfOneDestinationDoesNotPaceAnother` |
| [A ledger's rate limit left gaps in a producer's ordered channel](rate-limit-skips-ordered-messages.md) | `TestRateLimitDelaysAProducersOrderedMessages` |
| [An ordered producer got only `rate_limit` messages per finality delay](rate-limit-throttles-ordered-producer.md) | `TestOrderedProducerPipelinesUnderARateLimit` |
| [An idle producer refused the lost messages after a reconciliation](reconciled-producer-stops-on-lost-messages.md) | `TestIdleProducerSavesTheLostMessagesAfterAReconciliation` |
| [`RefuseWhenOverloaded` ignored a refused stream](refuse-when-overloaded-ignores-refused-stream.md) | `TestProducerRefusesWhileItsStreamIsRefused` |
| [An ordered channel skipped messages whose resubmission was refused](refused-resubmission-skips-ordered-messages.md) | `TestRateLimitedResubmissionSkipsNoOrderedMessage` |
| [The SDKs signed an expired repeat of a key again, and its message executed twice](renewed-key-saves-second-message.md) | `TestExpiredKeyedUnknownFateIsNotSignedAgain` |
| [A repeated flag dropped its earlier values](repeated-exclude-is-ignored.md) | `TestRepeatedListFlagsAccumulate` |
| [Repeats never resumed a channel after a refused unknown fate](repeats-never-resume-after-refused-unknown-fate.md) |  |
| [The resend of many ordered channels blocked a producer for minutes](resend-of-many-channels-stalls-producer.md) | `TestProducerDoesNotStallBehindAResendThatSavesMessages` |
| [Repeats of keys timed out behind the resubmission slots](resubmission-slots-fail-key-repeats.md) | `TestKeyedResubmissionsAreAsConcurrentAsKeyedWrites` |
| [A burst of reads opened one connection for each](sdk-dials-per-request.md) | `TestConcurrentReadsShareFewConnections` |
| [The Go SDK retried on a dead connection until its timeout](sdk-reuses-dead-connection.md) | `TestWriteReplacesDeadConnections` |
| [`Send` and `Call` read their buffers after they had returned](send-retains-payload.md) | `TestSendDoesNotReadItsPayloadAfterItReturns` |
| [A source's outage left a gap in a producer's ordered channel](source-outage-skips-ordered-lines.md) | `TestOutageStopsAnOrderedChannel` |
| [A stalled write was reported as refused, and was saved](stall-reports-saved-write-as-overloaded.md) | `TestStallAfterAnOverloadRefusalIsAnUnknownFate` |
| [An ordered message overtook one with an unknown fate](stalled-producer-reorders-channel.md) | `TestOrderedMessageDoesNotOvertakeAnUnknownFate` |
| [A stopped channel required the repeat of a saved message](stopped-channel-requires-repeat-of-saved-message.md) |  |
| [A stopped channel saved its failed message before a missing earlier one](stopped-channel-reverses-repair.md) | `TestReconciliationEndsAStopFromBeforeTheRestore` |
| [A stopped channel skipped a message of unknown fate](stopped-channel-skips-unknown-fate.md) | `TestStoppedChannelSkipsNoUnknownFate` |
| [Unknown fates on a stopped source blocked a channel of a healthy source](stopped-source-holds-resubmission-slots.md) | `TestResubmissionsToAStalledSourceDoNotDelayAnother` |
| [`SubmitStream` ended with a code that means "no effect", and its transaction executed](stream-error-code-has-effect.md) | `TestSubmitStreamEndsUnavailableWhileATransactionHasNoAnswer` |
| [`Submit` could not name a new destination](submit-formats-ids-with-old-registry.md) | `TestSubmitNamesALedgerThatWasAddedAfterTheAdmission` |
| [Many concurrent TypeScript sends all failed](typescript-concurrent-sends-collapse.md) |  |
| [The TypeScript client blamed a retry for a deferred message](typescript-dropped-deferral-blames-retry.md) |  |
| [`followInbox` hung on a cursor of the wrong type](typescript-follow-hangs.md) |  |
| [The TypeScript SDK kept an expired certificate after its renewal](typescript-ignores-renewed-certificate.md) |  |
| [The TypeScript SDK asked only the first ledger for an unknown name](typescript-new-ledger-needs-first-ledger.md) |  |
| [The TypeScript SDK read a batch's array after the call](typescript-rereads-batch-array.md) |  |
| [Refused resends used up a TypeScript client's share of stored responses](typescript-resends-exhaust-response-share.md) | `TestClientResendsARefusedResubmission` |
| [After a restore, each idle TypeScript producer failed one new write](typescript-stale-producers-after-restore.md) |  |
| [TypeScript reported an unknown result as an empty one](typescript-unknown-result.md) | `TestStatusAcrossRestores` |
| [An unanswered repeat of a key let its ordered channel skip the message](unanswered-key-repeat-clears-gap.md) | `TestRepeatWithoutTheStoredResultKeepsTheGap` |
| [Two changes of behaviour had no upgrade step](undocumented-changes-for-raw-clients.md) |  |
| [`--wait` exited 0 for a handler with unsent messages](wait-misses-unsent-messages.md) | `TestWaitFailsIfTheResultThatReportsUnsentMessagesIsUnknown` |
| [A consumer's cursor was durable before its output](cursor-precedes-output.md) | `TestCursorIsNeverAheadOfItsOutput` |
| [Numbers, empty lists and protocol names were misread in silence](input-is-misread.md) | `TestValueIsReadAsMeantOrRefused` |
| [A worker that stopped during its join kept its partitions](stopped-worker-keeps-partitions.md) | `TestWorkerThatStopsDuringItsJoinLeaves` |
| [65 closed channels made a batch refuse the open ones](closed-channels-refuse-open-ones.md) | `TestPermanentRefusalsOnManyChannelsFailNoOtherChannel` |
| [The failed repeat of a saved key was reported as having no effect](failed-repeat-reports-no-effect.md) | `TestFailedRepeatOfAKeyedBatchReportsNoLineAsUnsaved` |
| [A client at its share of keys could not repeat, commit or cancel](key-share-blocks-repeats.md) | `TestClientAtItsShareOfKeysCanRepeatAndCommit` |
| [A worker lost its lease behind its own sends or its own handler](lease-waits-behind-data.md) | `TestInboxCallDoesNotWaitBehindARateLimitedCall` |
| [Four leads on the order across restores and processes](order-across-restores-and-processes.md) | `TestRepeatedReconciliationKeepsALaterStopAfterAFailedRefresh` |
| [The wait for a link's rate limit counted towards the timeout](rate-limit-wait-counts-towards-timeout.md) | `TestEarlierAnswerDoesNotShortenTheWaitForARateLimit` |
| [A requeued transaction let a producer skip ordered messages](requeued-transaction-skips-ordered-messages.md) | `TestProducerKeepsOrderUnderSeededFaults` |
| ["Retry later" was stored under a key for 24 hours](transient-refusal-stays-under-its-key.md) | `TestRateLimitOfTheSourceLeavesTheKeyOfASingleSendUnused` |
| [A worker's lease did not run while its machine was suspended](lease-ignores-suspension.md) | `TestWorkerHandlesNoEntryAfterASuspensionBeyondItsLease` |
| [A test edits the registry of a running client](test-edits-the-registry-of-a-running-client.md) | `TestRepeatedReconciliationKeepsALaterStopAfterAFailedRefresh` |
| [Tests in virtual time crash the race detector](virtual-time-crashes-race-detector.md) | `TestStreamLeavesOnlyAReplicaThatIsSlowerThanItsPeers` |
| [`messages --failed --sender` listed the failures of other clients' calls](failed-list-has-other-callers.md) | `TestFailedListOfASenderHasNoOtherCallers` |
| [No TypeScript SDK worked on both sides of `activate-rules`](typescript-batch-fails-until-rules-version-4.md) | `TestOrderedBatchIsSavedBelowRulesVersion4` |
| [TypeScript calls that waited for one link blocked every write to their ledger](typescript-waiting-calls-block-sends.md) |  |
| [A small call failed with `too_large` because of other goroutines' calls](concurrent-calls-get-too-large.md) | `TestCallFailsOnlyIfItExceedsTheBudgetAlone` |
| [Workers got no entry if a call took longer than their lease](lease-ends-before-its-answer.md) | `TestLeaseOutlastsTheCallsThatRenewIt` |
| [A refused transaction that a failed leader may have saved delays a producer's other destinations](undivided-transaction-delays-other-destinations.md) | `TestKnownIssueRefusalAfterALeadersFailureDelaysAProducersOtherDestinations` |
| [A delayed join freed partitions that its worker was processing](delayed-join-frees-partitions.md) | `TestDelayedJoinFreesNoPartitionOfItsRepeat` |
| [A write that waited for one link held unrelated writes of its Go client](waiting-write-holds-unrelated-writes.md) | `TestInboxCallDoesNotWaitBehindARateLimitedCall` |
| [A refusing producer took its own batch interval for an overload](batch-interval-counts-as-overload.md) | `TestWaitForTheBatchIntervalIsNoOverload` |
| [`activate-rules` failed valid sends without a key](activation-fails-unkeyed-sends.md) | `TestKeyedSendIsScopedBeforeItsProducerLearnsOfTheActivation` |
| [The proof of a resolved message failed with `unknown_message`](proof-of-resolved-message-is-unknown-message.md) | `TestProofOfAResolvedMessageAdvisesNoWait` |
| [`messages --failed --batch` succeeded without some messages of an ordered channel](failed-batch-skips-pruned-messages.md) | `TestFailedListNamesOrderedMessagesThatBothLogsHavePruned` |
| [A second process overtakes an ordered message of unknown fate](second-process-overtakes.md) | `TestKnownIssueSecondProcessOvertakesAMessageWithoutAKey` |
| [A producer reported an unknown fate for a transaction that was only refused](transmission-after-not-leader-has-unknown-fate.md) | `TestUnansweredTransactionBehindARefusedOneStopsItsChannel` |
| [Under rules version 4, a key's stored `backlog_full` had an unknown fate at every repeat](stored-backlog-refusal-has-unknown-fate.md) | `TestStoredBacklogRefusalOfRulesVersion4IsDefinite` |
| [A slow TypeScript client dropped its connection to a leader that answered](typescript-drops-a-leader-that-answers.md) | `TestWorkerAndSubscriptionDoNotHang` |
| [A TypeScript status lacked the result of a message that settled between two reads](typescript-status-misses-a-result.md) | `TestStatusAcrossRestores` |
