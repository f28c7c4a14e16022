package main

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/bench"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// path is the hops of a flow or a message.
type path []*registry.Profile

func (p path) getSource() string      { return p[0].From.Name }
func (p path) getDestination() string { return p[len(p)-1].To.Name }

func (p path) listIntermediates() (names []string) {
	for _, hop := range p[1:] {
		names = append(names, hop.From.Name)
	}
	return names
}

func (p path) hasIntermediate(ledger string) bool {
	return slices.ContainsFunc(p[1:], func(hop *registry.Profile) bool { return hop.From.Name == ledger })
}

func (p path) hasLedger(ledger string) bool {
	return p.getSource() == ledger || p.getDestination() == ledger || p.hasIntermediate(ledger)
}

func (p path) hasWindow() bool {
	return slices.ContainsFunc(p, func(hop *registry.Profile) bool { return hop.Link.ChallengeWindow > 0 })
}

// getRemainingFloor returns the least time from the start of the first hop that isBlocked to the final
// execution. Without such a hop, that is the path's whole floor.
func (p path) getRemainingFloor(isBlocked func(*registry.Profile) bool) (floor time.Duration) {
	first := slices.IndexFunc(p, isBlocked)
	if first < 0 {
		first, floor = 0, p[0].From.FinalityDelay.Std()
	}
	for _, hop := range p[first:] {
		floor += (hop.Link.ChallengeWindow + hop.To.FinalityDelay).Std()
	}
	return floor
}

func generateTopology(ledgerCount int, seed uint64) (*topology.Topology, []topology.Flow) {
	options := topology.GenerateOptions{LedgerCount: ledgerCount, HubCount: 2, Seed: seed, Skew: 1}
	described, flows, err := topology.Generate(options)
	checkError(err)
	return described, flows
}

// generateFlows returns new skewed flows between the network's ledgers.
func (r *run) generateFlows() []bench.Flow {
	ledgers := r.registry.Records().Ledgers
	described, flows := generateTopology(len(ledgers), r.seed)
	names := map[string]string{}
	for index, ledger := range described.Ledgers {
		names[ledger.Name] = ledgers[index].Name
	}
	for index, f := range flows {
		flows[index].Source, flows[index].Destination = names[f.Source], names[f.Destination]
	}
	return requireValue(bench.ResolveFlows(r.registry, flows))
}

var errUnsuitable = errors.New("the topology has no flow that suits this scenario; change -ledgers or -seed")

func selectFlows(flows []bench.Flow, isSelected func(path) bool) []bench.Flow {
	flows = slices.DeleteFunc(slices.Clone(flows), func(f bench.Flow) bool { return !isSelected(f.Hops) })
	if len(flows) == 0 {
		checkError(errUnsuitable)
	}
	return flows
}

func sumWeights(flows []bench.Flow) (sum float64) {
	for _, f := range flows {
		sum += f.Weight
	}
	return sum
}

// withShare returns flows, reweighted so that the selected ones have share of the traffic.
func withShare(flows []bench.Flow, share float64, isSelected func(path) bool) []bench.Flow {
	selectedWeight := sumWeights(selectFlows(flows, isSelected))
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

func withOrder(flows []bench.Flow, isOrdered bool) []bench.Flow {
	flows = slices.Clone(flows)
	for index := range flows {
		flows[index].Ordered = isOrdered
	}
	return flows
}

// findBusiest returns the key with the most traffic among those that listKeys gives for each flow.
func findBusiest[Key cmp.Ordered](flows []bench.Flow, listKeys func(path) []Key) Key {
	weights := map[Key]float64{}
	for _, f := range flows {
		for _, key := range listKeys(f.Hops) {
			weights[key] += f.Weight
		}
	}
	if len(weights) == 0 {
		checkError(errUnsuitable)
	}
	keys := slices.Sorted(maps.Keys(weights))
	return slices.MaxFunc(keys, func(a, b Key) int { return cmp.Compare(weights[a], weights[b]) })
}

// findHub returns the ledger that forwards the most messages.
func findHub(flows []bench.Flow) string { return findBusiest(flows, path.listIntermediates) }

func findBusiestSource(flows []bench.Flow) string {
	return findBusiest(flows, func(p path) []string { return []string{p.getSource()} })
}

func findBusiestDestination(flows []bench.Flow) string {
	return findBusiest(flows, func(p path) []string { return []string{p.getDestination()} })
}

// findBusiestLink returns the busiest of the selected directions of links without a window.
func (r *run) findBusiestLink(flows []bench.Flow, isSelected func(*registry.Profile) bool) *registry.Profile {
	return r.registry.GetProfile(findBusiest(flows, func(p path) (links []ir.LinkID) {
		for _, hop := range p {
			if hop.Link.ChallengeWindow == 0 && isSelected(hop) {
				links = append(links, hop.ID)
			}
		}
		return links
	}))
}

func findBusiestFlow(flows []bench.Flow) bench.Flow {
	return slices.MaxFunc(flows, func(a, b bench.Flow) int { return cmp.Compare(a.Weight, b.Weight) })
}
