package registry

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

func TestIDMapHoldsIDsOnBothSidesOfItsArray(t *testing.T) {
	ids := []ir.LinkID{7, 2, denseIDLimit - 1, denseIDLimit, 1<<31 - 1}
	var original idMap[ir.LinkID, ir.LinkID]
	for _, id := range ids {
		original.set(id, id)
	}
	cloned := original.clone()
	for _, id := range ids {
		original.set(id, 1)
		if value := cloned.get(id); value != id {
			t.Errorf("ID %d has the value %d in the clone, expected %d", id, value, id)
		}
	}
	for _, id := range []ir.LinkID{0, 3, denseIDLimit + 1} {
		if value := cloned.get(id); value != 0 {
			t.Errorf("the missing ID %d has the value %d", id, value)
		}
	}
	values := slices.DeleteFunc(slices.Clone(cloned.listValues()), func(value ir.LinkID) bool { return value == 0 })
	if slices.Sort(values); !slices.Equal(values, slices.Sorted(slices.Values(ids))) || len(cloned.dense) > denseIDLimit {
		t.Errorf("the values are %v with an array of %d, expected %v", values, len(cloned.dense), ids)
	}
}
