package topology

import (
	"fmt"
	"math"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/registry"
)

// The costs are microseconds of CPU, fitted to the reference network at planningRate (journal/placement.md).
const (
	// planningRate is in messages per second. It only weighs the costs per message against the others.
	planningRate = 30_000
	// maxBatchRate is the batches per second of a link whose every checkpoint has one.
	maxBatchRate = 20

	// replicaFixedCost, leaderFixedCost and agentFixedCost are per second.
	replicaFixedCost   = 19_000
	replicaMessageCost = 9.5
	replicaBatchCost   = 47
	leaderFixedCost    = 32_000
	leaderBatchCost    = 150

	agentFixedCost   = 11_000
	relayerBatchCost = 140
	signerBatchCost  = 75
	// claimBatchCost is that of a link's first proposer.
	claimBatchCost = 160

	// uniformDestinationCount bounds the sample of destinations per source that stands for uniform traffic.
	uniformDestinationCount = 32
)

// traffic has rates per second.
type traffic struct {
	linkMessages map[ir.LinkID]float64
	// ledgerMessages counts the messages that a ledger sends, forwards or executes.
	ledgerMessages map[ir.LedgerID]float64
}

// getBatchRate assumes Poisson arrivals. Acknowledgements, which are few and wait for other batches, do not count.
func (t *traffic) getBatchRate(link ir.LinkID) float64 {
	return maxBatchRate * (1 - math.Exp(-t.linkMessages[link]/maxBatchRate))
}

func listUniformFlows(ledgers []registry.Ledger) (flows []Flow) {
	stride := len(ledgers)/uniformDestinationCount + 1
	for index, source := range ledgers {
		for offset := 1; offset < len(ledgers); offset += stride {
			destination := &ledgers[(index+offset)%len(ledgers)]
			flows = append(flows, Flow{Source: source.Name, Destination: destination.Name, Weight: 1})
		}
	}
	return flows
}

// routeFlows skips the flows without a path.
func routeFlows(current *registry.Registry, flows []Flow) (*traffic, error) {
	routed := &traffic{
		linkMessages: map[ir.LinkID]float64{}, ledgerMessages: map[ir.LedgerID]float64{},
	}
	totalWeight := 0.0
	for _, flow := range flows {
		totalWeight += flow.Weight
	}
	for _, flow := range flows {
		ids, err := current.ResolveLedgers([]string{flow.Source, flow.Destination})
		if err != nil {
			return nil, fmt.Errorf("flows, line %d: %w", flow.Line, err)
		}
		route, noPath := routing.FindPreferred(current, routing.Request{Source: ids[0], Destination: ids[1]})
		if noPath != nil {
			continue
		}
		rate := planningRate * flow.Weight / totalWeight
		routed.ledgerMessages[ids[0]] += rate
		for _, link := range route.Path.Links() {
			routed.linkMessages[link] += rate
			routed.ledgerMessages[current.GetProfile(link).To.ID] += rate
		}
	}
	return routed, nil
}

// EstimateLoads returns each process's microseconds of CPU per second under flows, which are uniform if there are none.
func EstimateLoads(current *registry.Registry, flows []Flow) (map[string]float64, error) {
	if len(flows) == 0 {
		flows = listUniformFlows(current.Records().Ledgers)
	}
	routed, err := routeFlows(current, flows)
	if err != nil {
		return nil, err
	}
	loads := map[string]float64{}
	for _, process := range current.Records().Processes {
		if process.Role != registry.RoleReplica {
			loads[process.Name] = agentFixedCost
		}
	}
	// A new ledger's leadership goes to its first replica.
	addLedgerLoad := func(id ir.LedgerID, replicaLoad, leaderLoad float64) {
		replicas := current.GetValidators(id).Members
		for _, replica := range replicas {
			loads[replica] += replicaLoad
		}
		loads[replicas[0]] += leaderLoad
	}
	for _, ledger := range current.Records().Ledgers {
		addLedgerLoad(ledger.ID, replicaFixedCost+replicaMessageCost*routed.ledgerMessages[ledger.ID], leaderFixedCost)
		for _, profile := range current.GetOutbound(ledger.ID) {
			batchRate := routed.getBatchRate(profile.ID)
			addLedgerLoad(ledger.ID, replicaBatchCost*batchRate, leaderBatchCost*batchRate)
			addLedgerLoad(profile.To.ID, replicaBatchCost*batchRate, leaderBatchCost*batchRate)
			loads[ledger.Relayers[0]] += relayerBatchCost * batchRate
			if proposers := profile.KeySets[optimistic.RoleProposer]; proposers != nil {
				loads[proposers.Members[0]] += claimBatchCost * batchRate
			}
			for _, keySet := range profile.KeySets {
				// Only the first members are asked, unless one is late.
				for _, signer := range keySet.Members[:keySet.GetEpoch(keySet.Active).Threshold] {
					loads[signer] += signerBatchCost * batchRate
				}
			}
		}
	}
	return loads, nil
}
