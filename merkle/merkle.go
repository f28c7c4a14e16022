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
	"slices"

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
	var input [1 + 2*sha256.Size]byte
	input[0] = InnerTag
	copy(input[1:], left[:])
	copy(input[1+sha256.Size:], right[:])
	return sha256.Sum256(input[:])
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

// Node identifies a subtree in a Forest.
type Node int32

type node struct {
	hash        Hash
	left, right Node  // -1 for a leaf or a pruned subtree
	leafCount   int32 // provable leaves in the subtree
}

// Forest stores partial trees in one allocation. The zero value is empty.
type Forest struct{ nodes []node }

// Grow reserves space for trees over leafCount leaves and the pruned subtrees in proofSize bytes of proofs.
func (f *Forest) Grow(leafCount, proofSize int) {
	f.nodes = slices.Grow(f.nodes, 2*(leafCount+proofSize/(1+sha256.Size)))
}

func (f *Forest) add(added node) Node {
	f.nodes = append(f.nodes, added)
	return Node(len(f.nodes) - 1)
}

// Hash returns the hash of a subtree.
func (f *Forest) Hash(root Node) Hash { return f.nodes[root].hash }

// AddLeaf adds a provable leaf.
func (f *Forest) AddLeaf(hash Hash) Node {
	return f.add(node{hash: hash, left: -1, right: -1, leafCount: 1})
}

// AddPruned adds a subtree of which only the hash is known.
func (f *Forest) AddPruned(hash Hash) Node {
	return f.add(node{hash: hash, left: -1, right: -1, leafCount: 0})
}

// Join adds the parent of two subtrees.
func (f *Forest) Join(left, right Node) Node {
	leftNode, rightNode := &f.nodes[left], &f.nodes[right]
	return f.add(node{
		hash:      HashInner(leftNode.hash, rightNode.hash),
		left:      left,
		right:     right,
		leafCount: leftNode.leafCount + rightNode.leafCount,
	})
}

// JoinBalanced adds the balanced tree over subtrees, which must not be empty.
func (f *Forest) JoinBalanced(subtrees []Node) Node {
	if len(subtrees) == 1 {
		return subtrees[0]
	}
	split := splitBalanced(len(subtrees))
	return f.Join(f.JoinBalanced(subtrees[:split]), f.JoinBalanced(subtrees[split:]))
}

// AppendProof appends the proof of the provable leaves at indices, which must be non-empty,
// strictly increasing and within the tree.
func (f *Forest) AppendProof(buffer []byte, root Node, indices []int32) []byte {
	return f.appendSubtree(buffer, root, indices, 0)
}

func (f *Forest) appendSubtree(buffer []byte, root Node, indices []int32, firstIndex int32) []byte {
	current := &f.nodes[root]
	if len(indices) == 0 {
		return append(append(buffer, kindPruned), current.hash[:]...)
	}
	if current.left < 0 {
		return append(buffer, kindLeaf)
	}
	rightIndex := firstIndex + f.nodes[current.left].leafCount
	split, _ := slices.BinarySearch(indices, rightIndex)
	buffer = f.appendSubtree(append(buffer, kindInner), current.left, indices[:split], firstIndex)
	return f.appendSubtree(buffer, current.right, indices[split:], rightIndex)
}

// AddProof adds the tree that proof describes, with leaves in its leaf positions from left to
// right, and returns the root. The leaves are proved if the root's hash is the authenticated one.
//
// It fails unless proof has exactly len(leaves) leaf positions, at least one, no node deeper than
// maxDepth, no inner node without a leaf position below it, and no trailing bytes.
func (f *Forest) AddProof(proof []byte, leaves []Node, maxDepth int) (Node, error) {
	decoder := proofDecoder{forest: f, reader: *wire.NewReader(proof), leaves: leaves}
	root := decoder.readSubtree(maxDepth)
	if len(leaves) == 0 || len(decoder.leaves) > 0 {
		decoder.reader.Fail("proof has %d leaf positions for %d leaves", len(leaves)-len(decoder.leaves), len(leaves))
	}
	return root, decoder.reader.Finish()
}

type proofDecoder struct {
	forest *Forest
	reader wire.Reader
	leaves []Node
}

func (d *proofDecoder) readSubtree(remainingDepth int) Node {
	switch kind := d.reader.Byte(); {
	case kind == kindPruned:
		return d.forest.AddPruned(d.reader.Hash())
	case kind == kindLeaf && len(d.leaves) > 0:
		leaf := d.leaves[0]
		d.leaves = d.leaves[1:]
		return leaf
	case kind == kindInner && remainingDepth > 0:
		leafCount := len(d.leaves)
		left := d.readSubtree(remainingDepth - 1)
		right := d.readSubtree(remainingDepth - 1)
		if len(d.leaves) == leafCount {
			d.reader.Fail("inner node without a proved leaf")
		}
		return d.forest.Join(left, right)
	default:
		d.reader.Fail("node kind %d is unknown, too deep or a surplus leaf", kind)
		return d.forest.AddPruned(Hash{})
	}
}

// ComputeProofRoot returns the root that proof gives to a single leaf.
func ComputeProofRoot(proof []byte, leaf Hash, maxDepth int) (Hash, error) {
	var forest Forest
	forest.Grow(1, len(proof))
	root, err := forest.AddProof(proof, []Node{forest.AddLeaf(leaf)}, maxDepth)
	return forest.Hash(root), err
}
