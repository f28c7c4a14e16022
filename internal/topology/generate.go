package topology

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

const (
	// maxHubs keeps the full mesh of the hubs small.
	maxHubs = 64
	// maxFlowsPerSource keeps the number of flows linear in the number of ledgers.
	maxFlowsPerSource = 64
	orderedShare      = 0.22
)

var generatedDelays = []ir.Duration{500, 800, 1000, 1000, 1500, 2000, 2000, 3000, 6000, 12000}

// GenerateOptions are the inputs of Generate.
type GenerateOptions struct {
	// LedgerCount includes the hubs.
	LedgerCount, HubCount int
	Seed                  uint64
	// Skew is the Zipf exponent of the ledgers' shares of the traffic; 0 is uniform.
	Skew float64
}

// Flow is an ordered pair's share of the traffic.
type Flow struct {
	Source, Destination string
	Weight              float64
	Ordered             bool
}

// Generate returns a topology of the standard protocols, and flows whose weights add up to 1. Hubs
// form a full mesh, cores link to hubs and each other, and edges and rollups link to hubs and cores.
// Every flow has a path of at most four hops. Only a hub's link count grows with the network.
func Generate(options GenerateOptions) (*Topology, []Flow, error) {
	switch {
	case options.LedgerCount < 2 || options.LedgerCount > MaxLedgers:
		return nil, nil, newArgumentError("the ledger count is %d, expected 2 to %d", options.LedgerCount, MaxLedgers)
	case options.HubCount < 1 || options.HubCount > min(maxHubs, options.LedgerCount):
		return nil, nil, newArgumentError("the hub count is %d, expected 1 to %d",
			options.HubCount, min(maxHubs, options.LedgerCount))
	case !(options.Skew >= 0 && options.Skew <= 4):
		return nil, nil, newArgumentError("the skew is %v, expected 0 to 4", options.Skew)
	}
	g := &generator{
		random:       rand.New(rand.NewPCG(options.Seed, 0)),
		isLinked:     map[[2]int]bool{},
		hubDistances: make([]int, options.LedgerCount),
	}
	g.addLedgers(options)
	return &g.topology, g.generateFlows(options.Skew), nil
}

type generator struct {
	random   *rand.Rand
	topology Topology
	isLinked map[[2]int]bool
	// hubDistances is the number of hops from each ledger to its nearest hub.
	hubDistances []int
}

func (g *generator) addLedger(kind string, number, replicas int, delay ir.Duration) int {
	g.topology.Ledgers = append(g.topology.Ledgers, Ledger{
		Name:          fmt.Sprintf("%s-%02d", kind, number),
		Replicas:      replicas,
		FinalityDelay: delay,
	})
	return len(g.topology.Ledgers) - 1
}

// addLink links ledger to an earlier one, unless they are linked. An empty protocol is drawn at random.
func (g *generator) addLink(ledger, earlier int, protocol string) {
	if pair := [2]int{ledger, earlier}; !g.isLinked[pair] {
		g.isLinked[pair] = true
		g.topology.Links = append(g.topology.Links, Link{
			Between:  []string{g.topology.Ledgers[earlier].Name, g.topology.Ledgers[ledger].Name},
			Protocol: cmp.Or(protocol, []string{"committee", "light_client"}[g.random.IntN(2)]),
		})
	}
}

func (g *generator) addLedgers(options GenerateOptions) {
	hubCount := options.HubCount
	otherCount := options.LedgerCount - options.HubCount
	for number := range hubCount {
		hub := g.addLedger("hub", number, 7, 400+ir.Duration(10*g.random.IntN(6)))
		for earlier := range hub {
			g.addLink(hub, earlier, "")
		}
	}
	coreCount, rollupCount := (2*otherCount+4)/5, otherCount/6
	for number := range otherCount {
		kind, protocol := "edge", ""
		if number < coreCount {
			kind = "core"
		} else if number >= otherCount-rollupCount {
			kind, protocol = "rollup", "optimistic"
		}
		ledger := g.addLedger(kind, number, 4+g.random.IntN(4), generatedDelays[g.random.IntN(len(generatedDelays))])
		g.hubDistances[ledger] = 2
		if kind != "edge" || g.random.IntN(2) == 0 {
			g.hubDistances[ledger] = 1
			g.addLink(ledger, number%hubCount, protocol)
			g.addLink(ledger, g.random.IntN(hubCount), protocol)
		}
		for range min(number, 3) {
			core := g.random.IntN(coreCount)
			if kind == "core" {
				// Only recent cores, so that the first cores do not collect links as the network grows.
				core = number - 1 - g.random.IntN(min(number, 8))
			}
			g.addLink(ledger, hubCount+core, protocol)
		}
	}
}

func (g *generator) generateFlows(skew float64) (flows []Flow) {
	ledgers, total := g.topology.Ledgers, 0.0
	shares := make([]float64, len(ledgers))
	for ledger, rank := range g.random.Perm(len(ledgers)) {
		shares[ledger] = math.Pow(float64(rank+1), -skew)
	}
	for source := range ledgers {
		// One hop joins the hubs of the two ends.
		destinations := slices.DeleteFunc(g.random.Perm(len(ledgers)), func(destination int) bool {
			return destination == source || g.hubDistances[source]+1+g.hubDistances[destination] > ir.MaxHops
		})
		for _, destination := range destinations[:min(len(destinations), maxFlowsPerSource)] {
			weight := shares[source] * shares[destination] * math.Exp(skew*g.random.NormFloat64())
			flows = append(flows, Flow{
				Source:      ledgers[source].Name,
				Destination: ledgers[destination].Name,
				Weight:      weight,
				Ordered:     g.random.Float64() < orderedShare,
			})
			total += weight
		}
	}
	for index := range flows {
		flows[index].Weight /= total
	}
	return flows
}
