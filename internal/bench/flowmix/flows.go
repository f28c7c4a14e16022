// Package flowmix selects and reweights flows by their paths. No function modifies its argument.
package flowmix

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/topology"
)

// Flow is a pair's share of a load.
type Flow struct {
	topology.Flow
	// Via, if set, pins the path. It includes both ends.
	Via []string
	// Hops is the preferred path. It is only for selection, and does not affect the load.
	Hops Path
}

// SelectFlows returns the flows whose path isSelected.
func SelectFlows(flows []Flow, isSelected func(Path) bool) []Flow {
	return slices.DeleteFunc(slices.Clone(flows), func(f Flow) bool { return !isSelected(f.Hops) })
}

func sumWeights(flows []Flow) (sum float64) {
	for _, f := range flows {
		sum += f.Weight
	}
	return sum
}

// WithShare returns flows, reweighted so that the selected ones have share of the traffic, or nil if none is selected.
func WithShare(flows []Flow, share float64, isSelected func(Path) bool) []Flow {
	selectedWeight := sumWeights(SelectFlows(flows, isSelected))
	if selectedWeight == 0 {
		return nil
	}
	otherWeight := sumWeights(flows) - selectedWeight
	flows = slices.Clone(flows)
	for index := range flows {
		if isSelected(flows[index].Hops) {
			flows[index].Weight *= share / selectedWeight
		} else {
			flows[index].Weight *= (1 - share) / otherWeight
		}
	}
	return flows
}

// WithOrder returns flows, with each one's Ordered set to isOrdered.
func WithOrder(flows []Flow, isOrdered bool) []Flow {
	flows = slices.Clone(flows)
	for index := range flows {
		flows[index].Ordered = isOrdered
	}
	return flows
}

// FindBusiest returns the key with the most traffic among those that listKeys gives for each flow, or the zero
// value if it gives none.
func FindBusiest[Key cmp.Ordered](flows []Flow, listKeys func(Path) []Key) (busiest Key) {
	weights := map[Key]float64{}
	for _, f := range flows {
		for _, key := range listKeys(f.Hops) {
			weights[key] += f.Weight
		}
	}
	for _, key := range slices.Sorted(maps.Keys(weights)) {
		if weights[key] > weights[busiest] {
			busiest = key
		}
	}
	return busiest
}

// FindHub returns the ledger that forwards the most messages, or "".
func FindHub(flows []Flow) string { return FindBusiest(flows, Path.ListIntermediates) }

// FindBusiestDestination returns the ledger that receives the most messages, or "".
func FindBusiestDestination(flows []Flow) string {
	return FindBusiest(flows, func(p Path) []string { return []string{p.GetDestination()} })
}

// SelectBusiestDestination returns the flows to FindBusiestDestination.
func SelectBusiestDestination(flows []Flow) []Flow {
	destination := FindBusiestDestination(flows)
	return SelectFlows(flows, func(p Path) bool { return p.GetDestination() == destination })
}

// SelectBusiestSource returns the flows of the ledger that sends the most messages.
func SelectBusiestSource(flows []Flow) []Flow {
	source := FindBusiest(flows, func(p Path) []string { return []string{p.GetSource()} })
	return SelectFlows(flows, func(p Path) bool { return p.GetSource() == source })
}

// SelectThroughHubs returns the flows that one of two hubs forwards. The hubs forward the most pairs, whatever
// their weights.
func SelectThroughHubs(flows []Flow) []Flow {
	pairs := slices.Clone(flows)
	for index := range pairs {
		pairs[index].Weight = 1
	}
	first := FindHub(pairs)
	second := FindHub(SelectFlows(pairs, func(p Path) bool { return !p.HasIntermediate(first) }))
	return SelectFlows(flows, func(p Path) bool { return p.HasIntermediate(first) || p.HasIntermediate(second) })
}
