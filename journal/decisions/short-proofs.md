# Short proofs

A proof carried every revision up to the one that it needed. After 40 `client add` commands on a two-ledger network, a one-hop proof
had 12,846 B instead of 515, and named all 40 clients. A rotation restates its whole key set, so 100 rotations of one key set gave
2,040,374 B. The same two proofs now have 617 B and 2,449 B (1,868 B at revision 0).

## Which tree

A verifier has the manifest, so an unchanged record costs nothing to state. It must still be proved unchanged, or a prover could
leave out a revocation. Bytes added to the proofs of the reference network's 814 four-hop routes, median and largest:

| History | Every revision | Balanced tree of all entries | Trie of the changed entries |
|---|---|---|---|
| None | 0 | 0 | 0 |
| 40 clients added | 12,501 | 1,173; 1,549, for the paths alone | 102 |
| Then one hub's validators rotated | 13,882 | | 163; 416 |
| Then all 68 key sets rotated once | 77,396 | | 1,878; 2,292 |
| All rotated 10 times | 1,943,313 | | 2,316; 2,948 |

The balanced tree was not built into the product. Its paths were encoded for the 395 entries of ledgers, links, epochs and the application,
without clients and processes. It would take the largest four-hop proof of 3,452 B past 4,000 B at the first revision of any kind. The trie
holds only what differs from the manifest, so its root and the manifest together commit to all that a proof depends on. The header also has the hash of
the body, which chains to every earlier revision, so an outcome binds clients and processes too.

- Each epoch is an entry. With one entry per key set, a proof would carry all of its epochs again.
- A path starts with the kind and one byte of the name's hash. 100 rotations of a key set that a proof does not use add 52 B to its excerpt.
- Outcomes bind the revision digest and not only the root: two revisions that change only clients have the same root. The digest fits
  the two SHA-256 blocks that the leaf already took, unless the result has more than about 19 B.
- The leaf has no digest under the manifest or a revision of version 1. Old logs have no other, so their replay needs no branch.
- The trie is immutable and revisions share subtrees, so a replica proves an old revision without applying revisions again.
  Attaching excerpts took 58 to 77 µs.

## What it does not solve

- Keys that the manifest lacks must be in the proof: 32 B per member. Once a path's key sets have all been rotated, a four-hop proof exceeds
  4,000 B. Carrying only the signers' keys would not help, since a hash is as long as a key. Only a verifier with a later root of trust avoids it.
- A verifier builds a partial registry by looking up every entry of the manifest. On a busy machine a four-hop proof of the reference network
  took 1.0 ms without an excerpt and 1.9 to 2.5 ms with one. Looking entries up on demand would put an interface on the destination's hot path.
- An outcome that was decided under a revision of version 1 keeps its long proof. A later revision could sign the roots of the earlier ones; that was not built.
- With the first manifest alone, replaced operator keys still sign acceptable proofs. `registry rotate-operator` therefore deletes them.

## Rotating a client's key

The record keeps its name and gets a new key and a higher generation. The key alone was not enough: the API identifies a reader by
the name in its TLS certificate, so lifting a revocation would have let the thief read again. The new key waits in the operator's directory until
the sequencer has committed the revision. Writing it into the client's directory first would lock out `admin` whenever a revision is refused.
There is no period in which both keys work: a transaction does not name its key, so that would cost a second signature check.
