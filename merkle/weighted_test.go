package merkle

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

// listDepths also requires that the proof of each leaf leads to the root.
func listDepths(t *testing.T, weights []int, maxDepth int) (depths []int) {
	t.Helper()
	leaves := createLeaves(len(weights))
	tree, root := BuildWeighted(leaves, weights, maxDepth)
	for index, leaf := range leaves {
		proof := tree.AppendProof(nil, []int32{int32(index)})
		if proved, err := ComputeProofRoot(proof, leaf, maxDepth); err != nil || proved != root {
			t.Fatalf("leaf %d of the weights %v has no proof within depth %d: %v", index, weights, maxDepth, err)
		}
		depths = append(depths, len(proof)/(2+len(leaf)))
	}
	return depths
}

func TestHeavierLeavesAreNearerToTheRoot(t *testing.T) {
	for _, test := range []struct {
		weights  []int
		maxDepth int
		expected []int
	}{
		{[]int{5}, 0, []int{0}},
		{[]int{1, 1, 1, 1}, 4, []int{2, 2, 2, 2}},
		{[]int{8, 4, 2, 1, 1}, 4, []int{1, 2, 3, 4, 4}},
		{[]int{8, 4, 2, 1, 1}, 3, []int{1, 3, 3, 3, 3}},
		{[]int{1, 1, 2, 4, 8}, 3, []int{3, 3, 3, 3, 1}},
	} {
		if depths := listDepths(t, test.weights, test.maxDepth); !slices.Equal(depths, test.expected) {
			t.Errorf("the weights %v have the depths %v, expected %v", test.weights, depths, test.expected)
		}
	}
}

func TestNoWeightsExceedTheMaxDepth(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for count := 1; count <= 70; count++ {
		weights := make([]int, count)
		for index := range weights {
			weights[index] = random.IntN(1 << random.IntN(24))
		}
		for addedDepth := range 3 {
			listDepths(t, weights, bits.Len(uint(count-1))+addedDepth)
		}
	}
}
