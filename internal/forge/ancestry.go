package forge

import (
	"fmt"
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

// splitAncestry splits a genuine checkpoint proof without a cover path.
func splitAncestry(proof []byte) (ancestry, merkleProof []byte) {
	if proof[0] != prefixAncestry {
		return nil, proof
	}
	size := 2 + hashSize*(1+int(proof[1+hashSize]))
	return proof[:size], proof[size:]
}

// ListLinkAttacks returns attempts to pass a forged checkpoint as an ancestor of a signed one. They need material
// with linked checkpoints, which no ledger produces.
func ListLinkAttacks() []Attack {
	return []Attack{
		newSenderAttack("altered_ancestry", 2, ir.CodeInvalidSignature, editLinkedHop(func(_ *draft, hop *ir.RawHop) {
			hop.Proof[1] ^= 1
		})),
		newSenderAttack("removed_ancestry", 2, ir.CodeInvalidSignature, editLinkedHop(func(_ *draft, hop *ir.RawHop) {
			_, hop.Proof = splitAncestry(hop.Proof)
		})),
		// Only the body hash binds the time of a covered checkpoint.
		newSenderAttack("backdated_ancestor", 2, ir.CodeInvalidSignature, editLinkedHop(func(_ *draft, hop *ir.RawHop) {
			hop.Checkpoint.Time--
		})),
		newSenderAttack("forged_ancestor", 2, ir.CodeInvalidSignature, editLinkedHop(func(d *draft, hop *ir.RawHop) {
			alterPayload(d)
			hop.Proof = addCoverPath(hop.Proof, hop.Checkpoint)
		})),
		newSenderAttack("forged_anchor", 2, ir.CodeInvalidSignature, func(d *draft) error {
			extendHop := func(_ *draft, hop *ir.RawHop) { hop.Proof = addCoverPath(hop.Proof, hop.Checkpoint) }
			if err := editLinkedHop(extendHop)(d); err != nil {
				return err
			}
			return forgeHistory(d)
		}),
		newRelayerAttack("covered_delivery", 1, ir.CodeMalformed, edit(func(d *draft) {
			d.delivery.Proof = addCoverPath(d.delivery.Proof, d.delivery.Checkpoint)
		})),
	}
}

// addCoverPath extends the proof of checkpoint to the next height.
func addCoverPath(proof []byte, checkpoint ir.Checkpoint) []byte {
	checkpoint.Height++
	return slices.Concat(EncodeCoverPath(make(ir.HashList, hashSize), checkpoint), proof)
}

// editLinkedHop adapts a change of the first hop that needs its ancestry.
func editLinkedHop(change func(*draft, *ir.RawHop)) func(*draft) error {
	return func(d *draft) error {
		hop := &d.bundle.Hops[0]
		if hop.Proof[0] != prefixAncestry {
			return fmt.Errorf("%w: the first hop's checkpoint is not linked", ErrNotApplicable)
		}
		change(d, hop)
		return nil
	}
}
