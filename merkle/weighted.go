package merkle

// BuildWeighted returns a tree over leaves, which must not be empty, and its root. A leaf with more weight is nearer
// to the root, especially if the weights are sorted. No leaf is deeper than maxDepth, which must be at least the
// depth of the balanced tree.
func BuildWeighted(leaves []Hash, weights []int, maxDepth int) (tree Tree, root Hash) {
	tree = Tree{proof: make([]byte, 0, 2*len(leaves)), branches: make([]branch, 0, len(leaves)-1)}
	root = tree.addWeighted(leaves, weights, maxDepth)
	return tree, root
}

func (t *Tree) addWeighted(leaves []Hash, weights []int, maxDepth int) Hash {
	if len(leaves) == 1 {
		return t.addBalanced(leaves)
	}
	maxSideCount := 1 << (maxDepth - 1)
	split := min(max(splitWeighted(weights), len(leaves)-maxSideCount), maxSideCount)
	added := t.startBranch(split)
	added.left = t.addWeighted(leaves[:split], weights[:split], maxDepth-1)
	added.middle = int32(len(t.proof))
	added.right = t.addWeighted(leaves[split:], weights[split:], maxDepth-1)
	return t.finishBranch(&added)
}

// splitWeighted returns the least number of leading weights, from 1 to all but one, whose sum is nearest to half.
func splitWeighted(weights []int) (split int) {
	excess := 0 // of the right side over the left
	for _, weight := range weights {
		excess += weight
	}
	for split == 0 || split < len(weights)-1 && excess > weights[split] {
		excess -= 2 * weights[split]
		split++
	}
	return split
}
