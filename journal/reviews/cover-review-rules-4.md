# Review of linked checkpoints and covers under rules version 4

A model reviewer, who wrote none of it, read the [specification](../../docs/reference/specification.md#covers) and then the code of the verifiers and the ledgers.
It found no defect in the product, and 14 checks that no test noticed. The reviewer's own tests have had no second reader. An [earlier review](cover-review.md) is of commit e47890b.

## What must hold

These are arguments, not proofs. Each assumes that SHA-256 has no known collision, and that the sender's replicas do not lie.

| Requirement | Why it holds |
|---|---|
| A cover authenticates only a checkpoint that its sender committed, at that height and time | The anchor's root binds each ancestor's body hash, which binds its tree and position. Domain tags keep a linked root apart from a tree's nodes |
| Path, payload and batch sequence are the sender's | They are in the leaves, as without links |
| Other signers cannot stand in, whether weaker or stronger | A series has one ledger, protocol, key set and epoch per role. The ledger matters because two can share attestors, and the protocol because a key set can have two roles |
| No hop is accepted before its finality | An anchor is signed only when it is final, and its ancestors were final earlier |
| Windows, ends of epochs, revocations and policies apply to each hop | A cover replaces only A5. A revision within an entry prepares the entry again |
| No cover leads to a lost block of a restored ledger | Each incarnation starts a new chain, and L2 refuses a path between two |
| A freeze or a challenge stops the same batches | The receiver applies its link's state to each delivery. No destination sees that state for upstream hops, with or without links |
| Replicas agree | The result depends on the entry and the registry. The signature cache changes no result, and a stored state ends with a whole entry |
| An invalid hop fails no valid one | After an invalid anchor, each hop of its run is verified |
| An accepted hop has a proof | Its receipt binds epochs and no signature, so the anchor's evidence can replace its own |

Three consequences are intended:

- The leader's choice of entries decides whether a *genuine* hop with corrupted signatures is accepted. It decides nothing else.
- A hub with stolen keys can give a genuine hop another epoch's number, and the hop passes if that epoch signed a descendant. The checkpoint is still one that the sender committed.
- Attestors and watchers vouch for ancestors that they have not seen, also for those with batches on other links only.

## Mutations

Each of 30 edits removed or weakened one check in `verifier`, `ir` or `internal/gateway`. The tests of `verifier` and `ir`, or the gateway's tests of covers, noticed 13. Another 3
failed a new test first, so it is unknown whether an old one notices them. The other 14 passed those tests; the simulator was not tried on them. Now each fails one.

| Check that was removed | Test that notices now |
|---|---|
| A series has one ledger | `TestChainOfAnotherLedgerCoversNoHop` |
| A series has one protocol | `TestAnotherProtocolWithTheSameKeySetCoversNoHop` |
| A series has one key set and epoch of watchers. A covered hop has its own signer count, threshold and time checked (4 edits) | `TestGroupAgreesWithAFullCheckAtEveryHop` |
| The watchers' epoch has not ended for a covered hop | `TestAnchorInAnEarlierBlockCoversNoHopAfterTheEndOfItsEpoch` |
| H3 to H5 for a covered hop | `TestCoveredHopNeedsAValidPosition` |
| A series omits the hops of inactive packets | `TestHopOfAnInactivePacketIsNoAnchor` |
| A proof's cover has valid signatures, and the hop's epochs (2 edits) | `TestProofSkipsACoverOfOtherSigners`, `TestCoverOfAnotherEpochExtendsNoHop` |
| A chain starts again after a restore | `TestChainStartsAgainInEachIncarnation` |
| A second revision in an entry prepares it again | `TestSecondRevisionOfAnEntryRevokesItsRemainingCovers` |
| A record refers to no cover of an earlier entry | `TestRecordRefersToNoCoverOfAnEarlierEntry` |

The catalog's attacks on links edit only the first hop. More of them would change the simulator's seeds and the vectors, so `TestGroupAgreesWithAFullCheckAtEveryHop` applies 12 edits
to every hop of paths of 2 to 4 hops instead. The shared vectors noticed each of 15 such edits of the TypeScript verifier. 24 seeds of the simulator had 77, 15 and 29 attacks on covers at 2, 3 and 4 hops.

## Real processes

Each scenario ran once, with paths of 1 to 4 hops. `verify` and the TypeScript verifier accepted every proof, and on the demo network the explorer accepted the ledgers' journeys.

| Scenario | Messages with a checked proof |
|---|---|
| A demo network of 635ed7f before and during the activation; two proofs mix unlinked and linked hops | 72 |
| After it: no fault, three stopped leaders, three rotations, before and after a restore of a hub | 120 |
| All of those from the archive, after pruning | 192 |
| Status proofs after pruning | 48 |
| Activation at 400 messages/s with a clean audit, then a restore of a hub from before the activation | 66 |
| 300 messages/s into a ledger with 2 s of finality; its leader and then all replicas killed; a rotation. Clean audit, 75 covers in 341 records. From the API and the archive | 140 |

No real process had a corrupted hop under a cover. Only the tests and the simulator show that such a message gets its proof.

## Changed tests

| Change | Judgement |
|---|---|
| `TestGatewayRefusesAttacksAndExecutesTheGenuineMessageOnce` runs under rules version 4 | Weaker: the catalog no longer met a gateway with unlinked checkpoints. It now runs with both |
| `TestBlockOfRulesV3RefusesLinkedEvidenceAsRelease635ed7fDoes` omits admission and version 4 | Right. The blocks' texts and digests are unchanged, and `TestLinkedBatchWaitsUntilItsReceiverHasRulesV4` has admission |
| `TestProgramOfRulesV3FollowsARestoreAndAMoveOfTheSequencer` verifies with the new binary | Right: 635ed7f cannot decode a linked proof |
| `TestPublicationHasTheStoredBatchAfterLaterBlocks` | Fits the new contract of `Result.Publish`. It compares bodies with the outbox, and no longer whole publications |
| `TestKnownIssueMixedChannelsKeepOverflowingASmallEarlyQuota` has a smaller quota | Acceptable: it shows a known issue, and asserts no promise |
| The storm of `TestForgedEvidenceIsRefused` is repeated | Slightly weaker: the refusal for a signature may now come after the load has ended |
| `chaos forge` runs `altered_evidence` after the execution | Right, as in the earlier review |
