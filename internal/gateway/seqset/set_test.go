package seqset

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// Saving converts containers to runs, so a replica that has restarted has another representation.
func TestSequenceSetAgreesWithAMap(t *testing.T) {
	const width = 12_000
	for _, base := range []uint64{1, 1<<16 - width/2, 1<<32 - width/2} {
		random, set, model := rand.New(rand.NewPCG(base, 0)), &Set{}, map[uint64]bool{}
		for range 150 {
			first, isAdded, stride := base+random.Uint64N(width), random.IntN(2) == 0, 1+random.Uint64N(2)
			for sequence, end := first, first+random.Uint64N(width/2); sequence <= end; sequence += stride {
				if isAdded {
					set.Add(sequence)
					model[sequence] = true
				} else if set.CheckedRemove(sequence) != model[sequence] {
					t.Fatalf("removing %d returned %t", sequence, !model[sequence])
				} else {
					delete(model, sequence)
				}
			}
			if random.IntN(2) == 0 {
				encoded, err := json.Marshal(set)
				if set = new(Set); err != nil || json.Unmarshal(encoded, set) != nil {
					t.Fatalf("the set does not survive JSON: %v", err)
				}
			}
			sorted, from := slices.Sorted(maps.Keys(model)), base+random.Uint64N(2*width)
			start, _ := slices.BinarySearch(sorted, from)
			if !slices.Equal(set.List(from, 100), sorted[start:min(start+100, len(sorted))]) || set.GetCardinality() != uint64(len(sorted)) ||
				set.IsEmpty() != (len(sorted) == 0) || len(sorted) > 0 && (set.Minimum() != sorted[0] || set.Maximum() != sorted[len(sorted)-1]) {
				t.Fatalf("with base %d the set of %d sequences differs from its model of %d, listed from %d", base, set.GetCardinality(), len(sorted), from)
			}
		}
	}
}
