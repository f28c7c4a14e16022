# Review of key tables, donors and deferred checks

An independent review of [key tables](../decisions/key-tables.md), [donors and weighted trees](../decisions/forwarded-covers.md), [deferred checks](../decisions/deferred-checks.md) and the
[reused buffers](../measurements/replica-cpu.md), from 9a6fbb7e to 75675da1. It found no way to make a ledger accept a forgery, or to make replicas disagree.
It used the code and in-process tests, and ran no network of processes.

## Findings

| Finding | State |
|---|---|
| An offloaded check that ended after a new proposer had started in the same term panicked. That needs a dispute that ends before the leader's handover | Fixed independently by 4ca977b2. `TestOffloadedChecksMayOutliveTheirProposer` panics without it |
| No test put a forgery into an offloaded job | `TestOnlyValidDeferredTransactionsAreApplied` |
| No test had a corrupt delivery with terminal and transit packets, a waiting message with a cover path and a cover, or a revision between a hop and its donor | `internal/gateway/donor_test.go`. The code was right |
| No test edited a hop that has a true cover path | `TestGroupAgreesWithAFullCheckOnHopsWithCoverPaths`. The code was right |
| An unchecked delivery shows in the admitted cursor, which relayers and link reports read. It also counts in the arrival meters for up to 2 s, and may use the link's budget for small batches, which refills in 1 s | Left. It costs only time, once per agent and term. Metering at the end of the check would turn arrivals into one burst per entry |

## Key tables

A table only accepts, and only if S is reduced and R is the canonical encoding of the computed point. For a key with torsion, an even scalar changes that point by one of small order,
which the cofactored equation ignores. So the accepted set is the library's unless the field arithmetic is wrong, and only a refusal can depend on the tables, which the library then repeats.

| Check | Result |
|---|---|
| The library against a table, on 30 points of small and mixed order, with negated R, S plus multiples of the order, and bit masks | 600,000 fuzz inputs agree |
| `decodePoint` against the library | 1,019,848 fuzz inputs agree |
| circl's operations against `math/big`, on unreduced and aliased operands with long carries | 30,000 pairs agree. circl does not document such operands, so this is now a test |
| The tests of `signature` on amd64 with and without ADX, with `purego`, on 386, and on arm64 under QEMU | Pass |
| 8,192 keys during three goroutines' calls, with the race detector | Equal results, at most 4,096 keys and 256 tables |

A call keeps the tables of its look-up, also evicted ones, until it returns. A ledger verifies only keys from its registry.

**Libraries.** There is no assembly of ours, and circl is maintained. But 320 lines of curve arithmetic are ours, and they can accept a signature. Differential tests
show their agreement with the library; no audit does. They saved 8% of the CPU in one run of 14 ledgers. They can be removed with no change of any format or result.

## A donor's block is not yet final

A packet leaves with bytes that arrived up to one entry later, in a block whose finality delay has not passed. That is sound:

- Those bytes are the sender's signatures and hashes of a checkpoint that is final there. They say nothing about the forwarder's block, and hold even if it refuses the donor's delivery.
- An entry is committed, truncated and prepared as a whole, and the state is saved only between entries. So no replica, backup or restore has the forwarded block with another donor.
- The next ledger applies epochs, windows and policies to the hop's own checkpoint. The donor has the same epochs, so a revocation ends both or neither.
- If the sender later loses the donor's block, the hop still verifies: no rule compares a cover path's anchor with the sender's chain.

The concepts said that nothing from a block is relayed early. They now say that none of its effects is, and the specification names the exception, which covers in proofs had already.

One dependency is new. The forwarder's checkpoint root now depends on later blocks of its entry in normal operation. Any future code that prepares a part of an entry
would make replicas sign different roots. `TestDonorsDependOnTheEntryAndTheRegistryAlone` fails if a revision does that.

## Changed tests

| Change | Judgement |
|---|---|
| `TestEveryReplicaVerifiesTheEvidenceThatItForwards` | As strict, and it now checks the outbox. An invalid donor is left to `TestForwarderPassesOnOnlyValidEvidenceAndRefusesNoValidDelivery`, which fails without that check |
| `TestGenuineHopsCoverNoForgery` | Weaker: the check outside the group hid the group's result for a delivery's own hop, which can now be covered. It requires both again |
| `TestGroupAgreesWithAFullCheckAtEveryHop` | As strict: a false path leaves the packet genuine, and its proof must still verify |
| The simulator's `corruptHop` | It no longer corrupts the signatures of a hop with a cover path. The new agreement test does |
| `TestFirstInvalidCheckOfEachGroupIsExact`, `cover_by_invalid_anchor`, `executed_after_deadline` | As strict |

## Read without a finding

- `shorthash.Sum` overwrites spare capacity. All seven callers pass their own stack array, or what `append` has allocated.
- `PrefixedStore` builds keys in its prefix's spare capacity. Every store copies a key, and scans use their own bounds.
- The results in arenas are encoded before the next reset, and a cover's hashes are on the heap.
- The XXH64 digest is compared only between replicas, which used 8 bytes before. It is in no statement, proof or snapshot check.
- A weighted tree is at most 24 deep, and only its sender computes the shape.
- A threshold belongs to an epoch and not to a link, so a donor from another link of the series is valid for the hop.
- A witness learns a delivery only after its check, and before its entry is in the log.
