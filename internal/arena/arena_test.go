package arena

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func isFilled(elements []uint64, value uint64) bool {
	return !slices.ContainsFunc(elements, func(element uint64) bool { return element != value })
}

func TestAllocationsAreZeroAndDisjointAfterEveryReset(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var memory Arena[uint64]
	for range 50 {
		allocations := make([][]uint64, random.IntN(2000))
		for index := range allocations {
			count := random.IntN(1 << random.IntN(16))
			allocated := memory.Allocate(count)
			if len(allocated) != count || cap(allocated) != count || !isFilled(allocated, 0) {
				t.Fatalf("%d elements with capacity %d are not %d zeros", len(allocated), cap(allocated), count)
			}
			for offset := range allocated {
				allocated[offset] = uint64(index + 1)
			}
			allocations[index] = allocated
		}
		for index, allocated := range allocations {
			if !isFilled(allocated, uint64(index+1)) {
				t.Fatalf("a later allocation has overwritten allocation %d", index)
			}
		}
		if memory.Reset(); len(memory.chunks) > maxRetainedChunks {
			t.Fatalf("%d chunks remain, expected at most %d", len(memory.chunks), maxRetainedChunks)
		}
	}
}

func TestElementsAreClearedByTheSecondResetOrByPoisoning(t *testing.T) {
	defer IsPoisoning.Store(false)
	for _, resetCount := range []int{2, 1} {
		IsPoisoning.Store(resetCount == 1)
		var memory Arena[uint64]
		element := memory.AllocateOne()
		*element = 1
		for range resetCount {
			memory.Reset()
		}
		if *element != 0 || memory.AllocateOne() != element {
			t.Errorf("after %d resets the element is %d, or is not reused", resetCount, *element)
		}
	}
}
