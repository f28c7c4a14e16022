package main

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/bench/flowmix"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

type path = flowmix.Path

// getRemainingFloor returns the least time from the start of the first hop that isBlocked to the final
// execution. Without such a hop, that is the path's whole floor.
func getRemainingFloor(p path, isBlocked func(*registry.Profile) bool) (floor time.Duration) {
	first := slices.IndexFunc(p, isBlocked)
	if first < 0 {
		first, floor = 0, p[0].From.FinalityDelay.Std()
	}
	for _, hop := range p[first:] {
		floor += (hop.Link.ChallengeWindow + hop.To.FinalityDelay).Std()
	}
	return floor
}

func getFloor(p path) time.Duration {
	return getRemainingFloor(p, func(*registry.Profile) bool { return false })
}

func generateTopology(ledgerCount int, seed uint64) (*topology.Topology, []topology.Flow) {
	options := topology.GenerateOptions{LedgerCount: ledgerCount, HubCount: 2, Seed: seed, Skew: 1}
	described, flows, err := topology.Generate(options)
	checkError(err)
	return described, flows
}

var errUnsuitable = errors.New("the topology has no flow that suits this scenario; change -ledgers or -seed")

// selectFlows aborts the run if it selects nothing.
func selectFlows(flows []flowmix.Flow, isSelected func(path) bool) []flowmix.Flow {
	flows = flowmix.SelectFlows(flows, isSelected)
	if len(flows) == 0 {
		checkError(errUnsuitable)
	}
	return flows
}

// findBusiestLink returns the busiest of the selected directions of links without a window.
func (r *run) findBusiestLink(flows []flowmix.Flow, isSelected func(*registry.Profile) bool) *registry.Profile {
	link := r.registry.GetProfile(flowmix.FindBusiest(flows, func(p path) (links []ir.LinkID) {
		for _, hop := range p {
			if hop.Link.ChallengeWindow == 0 && isSelected(hop) {
				links = append(links, hop.ID)
			}
		}
		return links
	}))
	if link == nil {
		checkError(errUnsuitable)
	}
	return link
}

func findBusiestFlow(flows []flowmix.Flow) flowmix.Flow {
	return slices.MaxFunc(flows, func(a, b flowmix.Flow) int { return cmp.Compare(a.Weight, b.Weight) })
}
