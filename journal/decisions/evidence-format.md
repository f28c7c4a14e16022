# The format of batches and receipts

## Problem

The destination verifies every hop's own evidence. Carried naively, a four-hop message brings three upstream certificates
(up to 320 B each) and three Merkle paths, and a hub must pass on history that it does not verify without a relayer or an
upstream ledger being able to damage other senders' packets.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| What a link sequence counts | Packets or batches | Batches. A relayer cannot split a batch anyway, and the cursor check needs no decoding |
| Proof encoding | Index plus sibling hashes; compact ranges; the pruned tree in preorder | The pruned tree. It has no index or size that can disagree with the hashes (the BNB, Dragonberry and Hyperbridge classes), costs 2 B more per level, and a hub can prune it again without the original tree |
| Roots of upstream checkpoints | On the wire, or recomputed | Recomputed. It saves 32 B per hop, and a field that is not on the wire cannot be left unchecked |
| Leaf positions | An index per packet and hop, or implied by order | Implied. Batches are sorted by remaining path, so packets that stay together keep their order. The decoder refuses an unsorted batch; otherwise one malicious ledger could make an honest hub emit a proof that does not parse, and lose other senders' packets with it |
| Whether authenticity depends on decoding | Leaves only, or leaves plus a hash of the body | Both: the batch's subtree joins a hash of the body with the packets' tree. An authentic batch that does not decode is consumed and logged, so it cannot block its link; a relayer cannot make a genuine batch look like that. It costs one more SHA-256 pass and 34 B per hop |
| Message header at a hub | Decoded, or opaque | Opaque. A malformed header costs only its own packet at the destination |
| Profile hash in a receipt | Explicit, or implied | Implied by the link ID (immutable protocol, window and key sets) and the epochs inside the hashed evidence. Hashing then needs no registry, so a hub forwards history over links that it does not know yet |
| Certificates | Stored with the batch, or made on demand | On demand. Statements are true forever, so a batch that waits through two key rotations is signed with the current keys, and the outbox holds no signatures |
| Spare signatures | Allowed or refused | Refused. A quorum has exactly the threshold, so every byte of a proof matters and no relayer can inflate the evidence |

## What went wrong

The first bundle writer assumed that packets sharing a hop always arrive in leaf order, and the first sort key compared
padded paths, which disagrees for packets with different hop counts. A property test over random splits and merges found
both before any process ran.
