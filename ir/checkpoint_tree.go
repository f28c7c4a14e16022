package ir

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/fallowmere/hopgate/merkle"
)

// maxAddedDepth is how much deeper than in a balanced tree a linked checkpoint may put a subtree. It bounds what a
// proof over a rare path pays for the shorter proofs of the others (journal/decisions/forwarded-covers.md).
const maxAddedDepth = 2

// countLaterBatches returns the number of batches into which the next ledgers will divide packets, which are sorted.
// Each of those has a proof of the packets' present batch.
func countLaterBatches(packets []*Packet) (count int) {
	var previous []LinkID
	for _, packet := range packets {
		links := packet.getRemainingLinks()
		sharedCount := min(1, len(links))
		for sharedCount < min(len(links), len(previous)) && links[sharedCount] == previous[sharedCount] {
			sharedCount++
		}
		count, previous = count+len(links)-sharedCount, links
	}
	return count
}

// buildCheckpointTree returns the tree over subtrees, which are those of deliveries and then possibly that of the
// outcomes, with the leaf index of each. In a linked checkpoint, the batches with the most proofs have the shortest.
func buildCheckpointTree(
	subtrees []Hash, deliveries []*Delivery, isLinked bool,
) (tree merkle.Tree, root Hash, leafIndices []int32) {
	order := make([]int32, len(subtrees))
	for index := range order {
		order[index] = int32(index)
	}
	if !isLinked {
		tree, root = merkle.BuildBalanced(subtrees)
		return tree, root, order
	}
	countProofs := func(index int32) int {
		if int(index) == len(deliveries) {
			return 1
		}
		return 1 + deliveries[index].laterBatchCount
	}
	slices.SortStableFunc(order, func(a, b int32) int { return cmp.Compare(countProofs(b), countProofs(a)) })
	leaves, weights, leafIndices := make([]Hash, len(order)), make([]int, len(order)), make([]int32, len(order))
	for leafIndex, index := range order {
		leaves[leafIndex], weights[leafIndex], leafIndices[index] = subtrees[index], countProofs(index), int32(leafIndex)
	}
	tree, root = merkle.BuildWeighted(leaves, weights, getMaxCheckpointTreeDepth(len(leaves)))
	return tree, root, leafIndices
}

func getMaxCheckpointTreeDepth(subtreeCount int) int {
	return min(bits.Len(uint(subtreeCount-1))+maxAddedDepth, MaxCheckpointDepth)
}
