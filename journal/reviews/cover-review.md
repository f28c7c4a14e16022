Covers are in the product; see [the port](../decisions/hash-linked-checkpoints.md#the-port-to-the-ledgers). Sublinks are only in commit e47890b.

# Review of hash-linked checkpoints and sublinks

An independent review of [hash-linked checkpoints](../decisions/hash-linked-checkpoints.md) and of sublinks, from the promises and the specification to the code.
It found no way to execute, fail or settle a forged message, to shorten a window, or to make replicas disagree.

## Findings

All are fixed, and each test fails without its fix.

| Finding | Fix | Test |
|---|---|---|
| Stolen validator keys could put a checkpoint with a huge height and a future time on an idle sublink. It froze the light client when the sender's time passed it, however long after the revocation. With one sequence per link, the next genuine batch had exposed it | A revocation discards every sublink's last checkpoint | `TestRevocationDiscardsTheCheckpointsOfAllSublinks` |
| A follower could forward evidence whose signatures only the leader had verified | Every replica verifies them if the delivery has a transit packet | `TestEveryReplicaVerifiesTheEvidenceThatItForwards` |
| After a restore, the archiver can continue an entry's records in another directory. A message with a corrupted hop then had no proof in a complete archive | The reader also searches earlier incarnations | `TestProofFindsItsCoverInAnEarlierIncarnationsDirectory` |
| A proof took the first cover with valid signatures. If stolen keys had signed a descendant with a lower height or time, that proof violated L2 | `Cover.Extend` checks L2 | `TestProofSkipsACoverWhoseAnchorCannotFollowTheHop` |
| The cause of seed 17 remained: see below | The source returns to a path that passed its probe | `TestGroupReturnsToAPartlyWorkingPathAfterOneFailedProbe` |

Covers also assume that an attestation's digest does not depend on the link. That holds for the three protocols, and `protocol.Protocol` now requires it.

**Seed 17.** c7908a3 with the change of 81a8e40 settles 5 min 43 s after the last fault, and the limit is 5 min 48 s. After three partial resends, or one that was lost entirely,
the source still tried every dead path before the one that had just passed a probe. It now tries one other path and returns, and the same seed settles in 4 min 49 s.
A hub that passes only probes adds two round trips per dead path to the search for a working one. A probe that a full outbox drops still starts a search of all paths.

## Departures from the proposal

**A delivery's own signatures.** On 14 ledgers and 8 cores at 7,500 messages/s, the profiles of every fourth replica had 7.0 to 8.4 s of samples. p99 was 153 or 154 ms in all runs.

| Every replica verifies them for | `Group.Verify` in each run, s | Added share of the samples |
|---|---|---|
| No covered delivery | 0.73; 0.77 | |
| Deliveries with a transit packet (chosen) | 0.93; 0.91 | 2% |
| All deliveries | 1.35 | 8% |

The last row protects nothing more. Every replica verifies the cover of a delivery that ends at its ledger, nothing of it is passed on, and its proof can use the cover.

**64 steps instead of 16** stay. Proofs were measured with the gateways of the reference topology in virtual time, with the reference flows, 2,100 messages per checkpoint
interval (30,000/s at 70 ms), shortened delays and no revision:

| Hops | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Proofs | 18,844 | 60,927 | 37,431 | 8,662 |
| Median and largest without the payload, B | 1,175; 1,494 | 1,964; 2,243 | 2,549; 2,938 | 3,116; 3,504 |

Only a hub with stolen keys causes a cover path, which adds up to about 2,060 B per hop and can take a proof past 4,000 B. With 16 steps it would add 525 B, which does so too at four hops.
Such a hub can also deepen its own Merkle proofs.

**Covers once per entry** stay. Pruning goes by estimated bytes every 5 s and promises no particular record. A corrupted hop's journey ends at most one entry early, and its status proof remains.
An archive loses such a journey only in the first entry after its start or after a gap. `TestProofReadsCoversFromEarlierRecords` now tests the API's reads: retained, pruned and failing.

## Changed tests

| Change | Judgement |
|---|---|
| `chaos forge` runs `altered_evidence` after the execution | Right: the message is genuine and may execute under a cover. The run still requires an `invalid_signature` refusal |
| The simulator lifts a freeze after a forged batch with a sibling | Right: the sibling is a second certified root at that height. 822e5af has narrowed the condition to bursts and siblings |
| The removals `unknown_epoch` and `evidence_with_altered_signature` | As strict: the first follows a second lookup of the epoch, and the second now removes only A5 from the Go verifier |

## Examined without a finding

These were read against the code and the existing tests, with no new test: covers across key sets, protocols, epochs, ledgers and restores; windows and challenges of covered hops;
restarts and revisions within an entry; the signature cache; gaps that could make an honest hub's batch malformed; the cost of forged anchors;
batches moved between sublinks; and claims that a batch with an overlap ends.

One cost remains. A waiting message stores its own copy of each hop's cover, up to 2 KB and a certificate per hop, which counts against `early_bytes` or `deferred_bytes`. It was not measured.
