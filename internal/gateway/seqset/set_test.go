package seqset

import (
	"encoding/json"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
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

// The narrow ranges make a set change between a run and a bitmap often.
func TestEverySetOperationAgreesWithABitmap(t *testing.T) {
	const width = 6
	for _, base := range []uint64{0, 1<<16 - width/2, math.MaxUint64 - width + 1} {
		random := rand.New(rand.NewPCG(base, 1))
		sets, models := [2]*Set{{}, {}}, [2]*roaring64.Bitmap{roaring64.New(), roaring64.New()}
		runCount := 0
		for step := range 20_000 {
			index, first, end := random.IntN(2), base+random.Uint64N(width), base+random.Uint64N(width)
			set, model := sets[index], models[index]
			isEqual := true
			switch random.IntN(12) {
			case 0, 1, 2:
				isEqual = set.CheckedAdd(first) == model.CheckedAdd(first)
			case 3, 4:
				isEqual = set.CheckedRemove(first) == model.CheckedRemove(first)
			case 5:
				set.AddRange(first, end)
				model.AddRange(first, end)
			case 6:
				set.RemoveRange(first, end)
				model.RemoveRange(first, end)
			case 7:
				set.Or(sets[1-index])
				model.Or(models[1-index])
			case 8:
				set.And(sets[1-index])
				model.And(models[1-index])
			case 9:
				set.AndNot(sets[1-index])
				model.AndNot(models[1-index])
			case 10:
				sets[1-index], models[1-index] = set.Clone(), model.Clone()
			default:
				text, err := set.MarshalText()
				set.Clear()
				isEqual = err == nil && set.UnmarshalText(text) == nil
			}
			expected := model.ToArray()
			selected, err := set.Select(first - base)
			isEqual = isEqual && slices.Equal(set.GetBitmap().ToArray(), expected) && set.IsEmpty() == model.IsEmpty() &&
				set.GetCardinality() == model.GetCardinality() && set.Contains(end) == model.Contains(end) &&
				set.Rank(end) == model.Rank(end) && (err == nil) == (first-base < model.GetCardinality()) &&
				(err != nil || selected == expected[first-base]) &&
				(set.IsEmpty() || set.Minimum() == model.Minimum() && set.Maximum() == model.Maximum())
			rest := slices.DeleteFunc(slices.Clone(expected), func(sequence uint64) bool { return sequence < end })
			if !isEqual || !slices.Equal(set.List(end, 2), rest[:min(2, len(rest))]) {
				t.Fatalf("base %d, step %d with %d and %d: the set is %+v, expected %v", base, step, first, end, set, expected)
			}
			if set.count > 1 {
				runCount++
			}
		}
		if runCount < 500 {
			t.Errorf("base %d: only %d steps ended with a run", base, runCount)
		}
	}
}

func TestRunDoesNotWrapAroundToZero(t *testing.T) {
	var set Set
	set.Add(math.MaxUint64)
	if set.Add(0); set.Minimum() != 0 || set.Maximum() != math.MaxUint64 {
		t.Fatalf("the set is %+v, expected 0 and the highest sequence", set)
	}
}
