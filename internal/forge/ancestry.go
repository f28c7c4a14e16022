package forge

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// First bytes of the parts of a checkpoint proof.
const prefixAncestry, prefixCoverPath = 4, 5

const hashSize = len(ir.Hash{})

// EncodeAncestry returns the specification's Ancestry, whatever its bounds.
func EncodeAncestry(base ir.Hash, skipped ir.HashList) []byte {
	return skipped.Append(append([]byte{prefixAncestry}, base[:]...))
}

// EncodeCoverPath returns the specification's CoverPath, whatever its bounds.
func EncodeCoverPath(successors ir.HashList, anchor ir.Checkpoint) []byte {
	return wire.AppendUint(wire.AppendUint(successors.Append([]byte{prefixCoverPath}), anchor.Height), anchor.Time)
}

// removeCoverPath returns the part of a genuine checkpoint proof that follows its cover path, or all of it.
func removeCoverPath(proof []byte) []byte {
	if proof[0] != prefixCoverPath {
		return proof
	}
	reader := wire.NewReader(proof[2+hashSize*int(proof[1]):])
	reader.Uint() // the anchor's height
	reader.Uint() // and its time
	return reader.Rest()
}

// splitHashLinks splits a genuine checkpoint proof before its Merkle proof.
func splitHashLinks(proof []byte) (hashLinks, merkleProof []byte) {
	if merkleProof = removeCoverPath(proof); merkleProof[0] == prefixAncestry {
		merkleProof = merkleProof[2+hashSize*(1+int(merkleProof[1+hashSize])):]
	}
	return proof[:len(proof)-len(merkleProof)], merkleProof
}

// listLinkAttacks returns attempts to pass a forged checkpoint as an ancestor of a signed one.
func listLinkAttacks() []Attack {
	return []Attack{
		newLinkAttack("altered_ancestry", edit(func(d *draft) { removeCoverPath(d.bundle.Hops[0].Proof)[1] ^= 1 })),
		newLinkAttack("removed_ancestry", edit(func(d *draft) {
			_, d.bundle.Hops[0].Proof = splitHashLinks(d.bundle.Hops[0].Proof)
		})),
		// Only the body hash binds the time of a covered checkpoint.
		newLinkAttack("backdated_ancestor", edit(func(d *draft) { d.bundle.Hops[0].Checkpoint.Time-- })),
		newLinkAttack("forged_ancestor", edit(func(d *draft) {
			alterPayload(d)
			extendFirstHop(d)
		})),
		newLinkAttack("forged_anchor", func(d *draft) error {
			extendFirstHop(d)
			return forgeHistory(d)
		}),
		markCoverable(newLinkAttack("false_cover_path", edit(extendFirstHop))),
		newRelayerAttack("covered_delivery", 1, ir.CodeMalformed, edit(func(d *draft) {
			d.delivery.Proof = ReplaceCoverPath(d.delivery.Proof, d.delivery.Checkpoint)
		})),
	}
}

func newLinkAttack(name string, mutate func(*draft) error) Attack {
	attack := newSenderAttack(name, 2, ir.CodeInvalidSignature, mutate)
	attack.NeedsLinks = true
	return attack
}

func extendFirstHop(d *draft) {
	hop := &d.bundle.Hops[0]
	hop.Proof = ReplaceCoverPath(hop.Proof, hop.Checkpoint)
}

// ReplaceCoverPath gives a genuine proof of checkpoint, which is linked, a false cover path to the next height.
func ReplaceCoverPath(proof []byte, checkpoint ir.Checkpoint) []byte {
	checkpoint.Height++
	return slices.Concat(EncodeCoverPath(make(ir.HashList, hashSize), checkpoint), removeCoverPath(proof))
}
