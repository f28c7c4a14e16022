package merkle

import (
	"crypto/sha256"
	"slices"

	"github.com/fallowmere/hopgate/internal/arena"
)

// Tree is a proof with the hashes that are needed to prune it to any subset of its leaves. Those are the children
// of its branches only, so a tree of one leaf is just its proof. A Tree is immutable.
type Tree struct {
	proof []byte
	// branches has one element fewer than the tree has leaves, in postorder.
	branches []branch
}

// branch is an inner node with leaves on both sides.
type branch struct {
	left, right Hash
	// The subtrees are proof[start:middle] and proof[middle:end].
	start, middle, end int32
	leftLeafCount      int32
}

// Arena is the memory of trees. The zero value allocates each tree on the heap.
type Arena struct {
	branches *arena.Arena[branch]
	proofs   *arena.Arena[byte]
}

// NewArena returns an Arena whose trees are valid until its next Reset.
func NewArena() Arena {
	return Arena{branches: new(arena.Arena[branch]), proofs: new(arena.Arena[byte])}
}

// Reset invalidates the trees of a result of NewArena.
func (a *Arena) Reset() {
	a.branches.Reset()
	a.proofs.Reset()
}

// AppendLeftSibling appends the proof of one leaf that is the right child of the root, next to sibling.
func AppendLeftSibling(buffer []byte, sibling Hash) []byte {
	return append(appendPruned(append(buffer, kindInner), &sibling), kindLeaf)
}

// BuildBalanced returns the balanced tree over leaves, which must not be empty, and its root. The tree is nested in
// outerProofs: each is a well-formed proof of one leaf, which the next one or the balanced tree replaces.
func BuildBalanced(leaves []Hash, outerProofs ...[]byte) (tree Tree, balancedRoot Hash) {
	return new(Arena).BuildBalanced(leaves, outerProofs...)
}

// BuildBalanced is the function of that name, for a tree in the arena.
func (a *Arena) BuildBalanced(leaves []Hash, outerProofs ...[]byte) (tree Tree, balancedRoot Hash) {
	size := 2 * len(leaves)
	for _, outer := range outerProofs {
		size += len(outer)
	}
	tree = Tree{proof: a.proofs.Allocate(size)[:0], branches: a.branches.Allocate(len(leaves) - 1)[:0]}
	for _, outer := range outerProofs {
		tree.proof = append(tree.proof, outer[:findLeaf(outer)]...)
	}
	balancedRoot = tree.addBalanced(leaves)
	for _, outer := range slices.Backward(outerProofs) {
		tree.proof = append(tree.proof, outer[findLeaf(outer)+1:]...)
	}
	return tree, balancedRoot
}

// findLeaf returns the offset of the first leaf in a well-formed proof.
func findLeaf(proof []byte) (offset int) {
	for ; proof[offset] != kindLeaf; offset++ {
		if proof[offset] == kindPruned {
			offset += sha256.Size
		}
	}
	return offset
}

func (t *Tree) addBalanced(leaves []Hash) Hash {
	if len(leaves) == 1 {
		t.proof = append(t.proof, kindLeaf)
		return leaves[0]
	}
	split := splitBalanced(len(leaves))
	added := t.startBranch(split)
	added.left = t.addBalanced(leaves[:split])
	added.middle = int32(len(t.proof))
	added.right = t.addBalanced(leaves[split:])
	return t.finishBranch(&added)
}

// startBranch adds an inner node. Its subtrees follow, and then finishBranch.
func (t *Tree) startBranch(leftLeafCount int) branch {
	t.proof = append(t.proof, kindInner)
	return branch{start: int32(len(t.proof)), leftLeafCount: int32(leftLeafCount)}
}

func (t *Tree) finishBranch(added *branch) Hash {
	added.end = int32(len(t.proof))
	t.branches = append(t.branches, *added)
	return HashInner(added.left, added.right)
}

// GetLeafCount returns the number of leaves.
func (t *Tree) GetLeafCount() int { return len(t.branches) + 1 }

// GetProof returns the proof of all leaves.
func (t *Tree) GetProof() []byte { return t.proof }

// AppendProof appends the proof of the leaves at indices, which must be non-empty, strictly increasing and
// within the tree.
func (t *Tree) AppendProof(buffer []byte, indices []int32) []byte {
	return t.appendSubtree(buffer, subtree{end: int32(len(t.proof)), branches: t.branches}, indices)
}

// subtree is the part proof[start:end] of a Tree. Its leaves have the indices from firstIndex on.
type subtree struct {
	start, end, firstIndex int32
	hash                   *Hash
	branches               []branch
}

func (t *Tree) appendSubtree(buffer []byte, part subtree, indices []int32) []byte {
	if len(indices) == 0 {
		return appendPruned(buffer, part.hash)
	}
	if len(indices) > len(part.branches) {
		return append(buffer, t.proof[part.start:part.end]...)
	}
	top, below := &part.branches[len(part.branches)-1], part.branches[:len(part.branches)-1]
	left := subtree{top.start, top.middle, part.firstIndex, &top.left, below[:top.leftLeafCount-1]}
	right := subtree{top.middle, top.end, part.firstIndex + top.leftLeafCount, &top.right, below[top.leftLeafCount-1:]}
	split, _ := slices.BinarySearch(indices, right.firstIndex)
	buffer = t.appendSubtree(append(buffer, t.proof[part.start:top.start]...), left, indices[:split])
	return append(t.appendSubtree(buffer, right, indices[split:]), t.proof[top.end:part.end]...)
}

func appendPruned(buffer []byte, hash *Hash) []byte {
	return append(append(buffer, kindPruned), hash[:]...)
}
