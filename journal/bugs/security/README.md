# Bugs: forgeries, stolen keys and abuse of the API

The open ones are in [known issues](../../../README.md#known-issues). The second column has one Go test that the report names.

| Report | Test |
|---|---|
| [Idle connections made a replica exit](api-connections-exhaust-descriptors.md) | `TestIdleConnectionsLeaveDescriptorsToTheReplica` |
| [Unauthenticated connections took a replica's memory and processor](api-handshakes-unbounded.md) | `TestHandshakeSizeIsLimitedUntilRelease` |
| [A burst of forged hops passed the limit of its link](burst-of-forged-hops.md) | `TestKnownIssueBurstOfReplayedHopsIsAdmitted` |
| [One claim with the greatest time disabled every watcher](claim-time-disables-watchers.md) | `TestClaimWithTheGreatestTimeDisablesNoWatcher` |
| [Claims of revoked proposer keys kept a link blocked](claims-outlive-revocation.md) | `TestRevocationReleasesTheQuota` |
| [Errors echoed a request outside every share](error-echo-exhausts-memory.md) | `TestErrorsDoNotEchoALongRequest` |
| [Forged transit acknowledgements filled a hub's outbox](forged-acknowledgements-bypass-share.md) | `TestForgedAcknowledgementsLeaveRoomInATransitOutbox` |
| [A forged application name broke the list of failed messages](forged-application-breaks-failed-list.md) | `TestExpiryOfAnInvalidApplicationNameIsRefused` |
| [A forged checkpoint froze a light client after its keys were revoked](forged-checkpoint-freezes-after-revocation.md) | `TestRevocationDiscardsTheLastCheckpoint` |
| [Requests that net/http answers itself were outside every limit](http2-errors-bypass-admission.md) | `TestStreamsThatBypassTheHandlerCountAgainstTheirClient` |
| [At 1,024 open files, 80 followers locked their client out](low-descriptor-limit-locks-out-client.md) | `TestSurplusConnectionGetsAnErrorThatNamesTheLimit` |
| [A challenge window passed while the receiver was down](receiver-outage-matures-unchecked-claim.md) | `TestOutageOfTheReceiverMaturesNoClaim` |
| [A revoked epoch's keys stayed valid in another epoch](revoked-epoch-keys-accepted.md) | `TestRevocationEndsTheKeysInEveryEpoch` |
| [Watchers challenged nothing while the sender was down](sender-outage-disables-watchers.md) | `TestWatchersChallengeWhileTheSenderIsDown` |
| [Watchers skipped claims after the receiver's restore](watchers-skip-claims.md) | `TestRestoreOfTheReceiverMaturesNoChallengedClaim` |
| [An agent's certificate could read every inbox, and a zero denominator would have accepted a signature](agent-certificate-reads-state.md) | `TestAgentsCertificateReadsNoApplicationData` |
| [`verify` accepted a proof that an executed message had failed](failure-proof-of-executed-message.md) | `TestNoProofShowsTheFailureOfAnExecutedMessage` |
| [Old claims could be replayed after an unfreeze](claims-replayed-after-unfreeze.md) | `TestLinkStateUnderRulesV5` |
| [Stolen keys make a genuine message execute after a forged predecessor](forged-watermark-vouches-for-predecessor.md) | `TestSuccessorOfAnUnknownOutcomeFollowsTheResolution` |
| [A short window ended before a watcher read the claim](short-window-ends-before-a-watcher-reads.md) | `TestWatchersChallengeWithinAShortWindow` |
| [One stolen TLS key of a replica can lose a final block](stolen-replica-key-loses-blocks.md) | `TestKnownIssueStolenReplicaKeyLosesAFinalBlock` |
