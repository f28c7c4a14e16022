# Verdicts on the suspected weaknesses of security

Model reviewers listed these for ea271bc, from the code and from this journal. The quotations are from the trust model in that commit's docs/guide/concepts.md.

| Item | Suspicion | Verdict | Test, or sentence of the trust model |
|---|---|---|---|
| L11 | Far-future claims hide later lies; watchers reread only 64 claims | Fixed: [claims](../bugs/security/sender-outage-disables-watchers.md), [cursor](../bugs/security/watchers-skip-claims.md) | `TestFarFutureClaimsHideNoLaterLie`, `TestCursorMissesNoEntryOfALogThatChanges` |
| L13 | A forged sequence at the limit blocks its stream | [Fixed](../bugs/retry/large-advance-leaves-no-outcome.md) | `TestAdvancePassesForgedSequencesAtTheDestinationsLimit` |
| L14 | A call of 1 MiB costs 250 ms | [Fixed](../bugs/applications/call-input-costs-more-than-its-share.md) | `TestInputWithManyValuesIsRefusedBeforeItIsDecoded` |
| L14 | One batch passes a link's limit at once | **[Open](../bugs/limits/batch-exceeds-link-rate-limit.md)** | `TestKnownIssueOneBatchExceedsTheRateLimitOfItsLink` |
| F3 | A witness's refused evidence counts as agreement | [Fixed](../bugs/restore/undetected-after-revocation.md) | `TestEvidenceOfRevokedKeysAloneKeepsTheLedgerWaiting` |
| F3 | A witness agrees to a query that it cannot parse | Fixed | `TestWitnessConfirmsNothingForAQueryThatItCannotParse` |
| F3 | Evidence of a pruned height is dropped | [Fixed](../bugs/restore/kj2-detection-missed-for-good.md) | `TestEvidenceOutlastsASkippedWitness` |
| F3 | A watcher drops the receiver's errors | [Fixed](../bugs/security/sender-outage-disables-watchers.md) | `TestWatcherReportsALastingError`, `TestWatchersRepeatEveryLostChallenge` |
| F3 | The receiver's outage counts towards a window | [Fixed](../bugs/security/receiver-outage-matures-unchecked-claim.md) | `TestOutageOfTheReceiverMaturesNoClaim` |
| KJ10 | A forged watermark makes genuine outcomes unknown | Refuted for intermediate ledgers and refused profiles. Accepted signers can do it, and are outside the model | `TestOnlySignersThatThePolicyAcceptsCanForgeAWatermark`. "That policy is the security boundary" |
| KJ16 | A client believes a revoked replica | [Fixed](../bugs/sdk/kj16-client-believes-revoked-replica.md), but for 60 s | `TestClientThatCanPollOnlyOneReplicaBelievesNoAnswer` |
| KJ17 | `operator-tool` cannot be revoked alone | [Outside](../bugs/operations/operator-tool-has-no-record.md): it lies only beside the operator keys | `TestOperatorToolIsInNoBundleAndEndsWithItsAuthority`. Of "the operator keys": "They are trusted" |
| KJ18 | A process without the revision accepts a revoked certificate | True of the handshake, which cannot know. Refuted for reads. False Raft frames are outside the model | `TestReplicaWithoutTheRevocationServesNoReadToARevokedProcess`, and with the revision `TestRevokedPeerNeitherSendsNorReceives`. See below |
| KJ19 | A signer signs for 10 s after a revocation that it missed | True, and refuted as a harm: the receiver refuses that evidence | `TestSignerThatMissedARevocationSignsOnlyWithRevokedKeys` |
| KJ20 | Shared watchers challenge nothing until they have new keys | Refuted as a harm: they challenge afterwards, in time | `TestNoClaimMaturesWhileTheWatchersLackTheirNewKeys` |
| KJ21 | Handshakes have no rate limit | [Fixed](../bugs/security/api-handshakes-unbounded.md) | `TestHandshakeRateServesHostsInTurn` |
| KJ22 | Replaced or current operator keys can sign a false registry for a proof | Outside | Of "the operator keys": "They are trusted". A verifier with the revisions refuses a fork of them: `TestForkedRevisionsAreRefused` |
| KJ23 | A proof under revoked keys verifies with a warning | Outside: a false proof needs the certificate of an endpoint. Old proofs must stay valid | Of "the two endpoints' validators": "They are trusted". `TestLaterRevisionsFlagRetiredKeys` |
| KJ24 | No signature covers the manifest's TLS authority | Outside: the operator installs the manifest as a file, and no party of the model delivers it. Whoever can change it can replace the operator keys in it | Of "the operator keys": "They are trusted". `TestDiallerRefusesWrongNameAndWrongAuthority` |
| KJ25 | A missing revision file hides later revocations | [Fixed](../bugs/registry/missing-revision-file.md) | `TestReplicaDoesNotIgnoreTheRevisionsAfterAMissingFile`, `TestRevokedReplicaCertificateIsRefused` |
| KJ26 | An upstream forger slows an honest hub's link | Permitted, and nothing is lost | An intermediate ledger may "Delay or drop a message". `TestForgedTransitPacketsFillABoundedOutboxAndLoseNoMessage` |
| KJ26 | The limit on forged signatures misses a burst | [Fixed](../bugs/security/burst-of-forged-hops.md) | `TestBurstOfForgedHopsIsLimitedBeforeItIsApplied` |
| KJ26 | It misses replayed genuine hops | **[Open](../bugs/security/burst-of-forged-hops.md)** | `TestKnownIssueBurstOfReplayedHopsIsAdmitted` |
| KJ27 | The validator keys of either end of a link can drop its batches | Permitted for an intermediate ledger, and outside for an endpoint | It may "Delay or drop a message". `TestFalseSkipAmongAdmittedBatchesFailsNoMessage`, `TestSenderSkipsToACursorBeyondItsOutbox` |
| KJ28 | One query bisects the history 2,048 times | [Fixed](optimistic-known-limits.md) | `TestOneRequestSearchesTheHistoryForFewHeights` |
| KJ29 | A replayed block of rules version 1 has no budget for retries | **Open**, see below | `TestKnownIssueRetriesOfRulesVersion1HaveNoBudget` |
| KJ30 | Heavy clients get a light one refused | [Fixed](../bugs/limits/heavy-clients-refuse-a-light-one.md) | `TestEveryClientKeepsItsMinimumShare` |
| KJ30 | The HTTP server's buffers have no share | Refuted for one client's request bodies: its share of connections bounds them. A model tester showed it true of the requests that net/http answers itself; that is [fixed](../bugs/security/http2-errors-bypass-admission.md) | `TestUploadsOnAllConnectionsOfAClientLeaveMemoryToAnother`. With uploads on 1,000 connections the leader peaked at 519 MiB in one run, and served another client |
| KJ31 | A query holds the event loop | [Fixed](../bugs/consensus/query-holds-event-loop.md) | `TestLongQueryLeavesTheActorToBlocksAndShortQueries` |

## KJ18: replicas that lie

The model lets a minority of replicas "lose their keys", after which they cannot "certify anything". It does not list lying, and that commit's README says that replicas that lie are not tolerated.
A thief with a replica's certificate can send false Raft frames to its peers before any revocation, and to a peer that is cut off until that peer has the revision.

## KJ29: retries under rules version 1

The test's 512 retries of 64 KiB put 32 MiB into the outbox in one block, and a transaction may have 4,096 of 1 MiB. Those batches are the block's signed result, which a neighbour may have accepted,
so a replay with a budget would fork the ledger. Writing them out during the block would break its atomic commit. Only 2c549c8 wrote such blocks, and it needed the same memory for them.
No client of a later release can cause one: `TestRepeatedRetriesMakeOneAttempt`.

An attempt to bound the memory only reduced it. The encoder grew one buffer for the whole block, and earlier batches kept each outgrown copy in use. For 100 MiB of payloads it now allocates 111 MB instead of 553 MB:
`TestEncoderAllocatesALargeBlockOnce`. The outbox holds another copy until the state commit, so the memory still grows with the block's batches.
