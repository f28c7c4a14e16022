// Package merkle builds binary hash trees and proves any subset of their leaves.
//
// A proof is the tree itself in preorder, with each subtree that holds no proved leaf replaced by
// its hash. It has no indices or sizes that could disagree with the hashes, it does not depend on
// the shape of the tree, and a holder can prune it to fewer leaves without the original tree.
// Callers hash leaves under a first byte other than InnerTag.
package merkle

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/fallowmere/hopgate/internal/shorthash"
	"github.com/fallowmere/hopgate/internal/wire"
)

// Hash is a SHA-256 digest. Its text form is lowercase hexadecimal.
type Hash [sha256.Size]byte

// String returns the hash in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return fmt.Errorf("expected %d hexadecimal digits, got %d", 2*len(h), len(text))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// InnerTag is the first hashed byte of an inner node.
const InnerTag = 0x01

// Node kinds in an encoded proof.
const (
	kindLeaf   = 1 // the verifier supplies the hash
	kindPruned = 2 // 32 bytes of hash follow
	kindInner  = 3 // the left and the right subtree follow
)

// HashInner returns SHA-256(InnerTag, left, right).
func HashInner(left, right Hash) Hash {
	var input [shorthash.Capacity]byte
	input[0] = InnerTag
	copy(input[1:], left[:])
	copy(input[1+sha256.Size:], right[:])
	return shorthash.Sum(input[:1+2*sha256.Size])
}

// splitBalanced returns how many of count leaves are in the left subtree of a balanced tree.
func splitBalanced(count int) int { return (count + 1) / 2 }

// ComputeRoot returns the root of the balanced tree over leaves, which must not be empty.
func ComputeRoot(leaves []Hash) Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	split := splitBalanced(len(leaves))
	return HashInner(ComputeRoot(leaves[:split]), ComputeRoot(leaves[split:]))
}

// OpenProof returns the tree that proof describes, with leaves in its leaf positions from left to right, and its
// root. The leaves are proved if that is the authenticated one. The tree aliases proof.
//
// It fails unless proof has exactly len(leaves) leaf positions, at least one, no node deeper than
// maxDepth, no inner node without a leaf position below it, and no trailing bytes.
func (a *Arena) OpenProof(proof []byte, leaves []Hash, maxDepth int) (tree Tree, root Hash, err error) {
	branches := a.branches.Allocate(max(len(leaves)-1, 0))
	decoder := proofDecoder{reader: *wire.NewReader(proof), leaves: leaves, branches: branches}
	root = decoder.readSubtree(maxDepth)
	if len(leaves) == 0 || len(decoder.leaves) > 0 {
		decoder.reader.Fail("proof has %d leaf positions for %d leaves", len(leaves)-len(decoder.leaves), len(leaves))
	}
	return Tree{proof: proof, branches: branches}, root, decoder.reader.Finish()
}

// proofDecoder has the leaves that it has not used, and the branches that it has not written.
type proofDecoder struct {
	reader   wire.Reader
	leaves   []Hash
	branches []branch
}

func (d *proofDecoder) readSubtree(remainingDepth int) Hash {
	switch kind := d.reader.Byte(); {
	case kind == kindPruned:
		return d.reader.Hash()
	case kind == kindLeaf && len(d.leaves) > 0:
		leaf := d.leaves[0]
		d.leaves = d.leaves[1:]
		return leaf
	case kind == kindInner && remainingDepth > 0:
		return d.readChildren(remainingDepth - 1)
	default:
		d.reader.Fail("node kind %d is unknown, too deep or a surplus leaf", kind)
		return Hash{}
	}
}

func (d *proofDecoder) readChildren(remainingDepth int) Hash {
	start, startCount := d.reader.Offset(), len(d.leaves)
	left := d.readSubtree(remainingDepth)
	middle, middleCount := d.reader.Offset(), len(d.leaves)
	right := d.readSubtree(remainingDepth)
	switch {
	case len(d.leaves) == startCount:
		d.reader.Fail("inner node without a proved leaf")
	case len(d.leaves) < middleCount && middleCount < startCount:
		d.branches[0] = branch{
			left: left, right: right, start: int32(start), middle: int32(middle), end: int32(d.reader.Offset()),
			leftLeafCount: int32(startCount - middleCount),
		}
		d.branches = d.branches[1:]
	}
	return HashInner(left, right)
}

// ComputeProofRoot returns the root that proof gives to a single leaf.
func ComputeProofRoot(proof []byte, leaf Hash, maxDepth int) (Hash, error) {
	_, root, err := new(Arena).OpenProof(proof, []Hash{leaf}, maxDepth)
	return root, err
}
