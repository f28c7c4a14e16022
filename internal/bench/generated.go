package bench

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/fallowmere/hopgate/internal/bench/flowmix"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	// dominantShare is the share of the traffic that a workload gives to the paths that it is named after.
	dominantShare    = 0.8
	meanLargePayload = 1 << 10
)

// generatedWorkloads maps the name of a workload to its change of a Load that has GenerateFlows.
var generatedWorkloads = map[string]func(*Load){
	"four-hops": func(l *Load) {
		l.Flows = flowmix.WithShare(l.Flows, dominantShare, func(p flowmix.Path) bool { return len(p) == 4 })
	},
	"optimistic":      func(l *Load) { l.Flows = flowmix.WithShare(l.Flows, dominantShare, flowmix.Path.HasWindow) },
	"through-hubs":    func(l *Load) { l.Flows = flowmix.SelectThroughHubs(l.Flows) },
	"ordered-fan-out": func(l *Load) { l.Flows = flowmix.WithOrder(flowmix.SelectBusiestSource(l.Flows), true) },
	"one-destination": func(l *Load) { l.Flows = flowmix.SelectBusiestDestination(l.Flows) },
	"large-payloads": func(l *Load) {
		l.DrawPayloadSize = func(random *rand.Rand) int { return int(meanLargePayload*random.ExpFloat64() + 0.5) }
	},
}

// ListWorkloads returns the sorted names that GenerateLoad accepts.
func ListWorkloads() []string { return slices.Sorted(maps.Keys(generatedWorkloads)) }

// GenerateFlows returns skewed flows between the ledgers of current, which depend on seed.
func GenerateFlows(current *registry.Registry, seed uint64) ([]flowmix.Flow, error) {
	ledgers := current.Records().Ledgers
	options := topology.GenerateOptions{LedgerCount: len(ledgers), HubCount: 2, Seed: seed, Skew: 1}
	described, flows, err := topology.Generate(options)
	if err != nil {
		return nil, err
	}
	names := map[string]string{}
	for index, ledger := range described.Ledgers {
		names[ledger.Name] = ledgers[index].Name
	}
	for index, f := range flows {
		flows[index].Source, flows[index].Destination = names[f.Source], names[f.Destination]
	}
	return ResolveFlows(current, flows)
}

// GenerateLoad returns the flows and payload sizes of the workload with name, which is one of ListWorkloads.
func GenerateLoad(current *registry.Registry, name string, seed uint64) (load Load, err error) {
	if load.Flows, err = GenerateFlows(current, seed); err != nil {
		return Load{}, err
	}
	if generatedWorkloads[name](&load); len(load.Flows) == 0 {
		return Load{}, ir.Errorf(ir.CodeNoPath, "no pair of ledgers has a path that suits the workload %s", name)
	}
	return load, nil
}
