package routing_test

import (
	"testing"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

// BenchmarkFindAlternate is the search that a timeout starts, between all pairs of 60 ledgers.
func BenchmarkFindAlternate(b *testing.B) {
	const ledgerCount = 60
	generated, _, err := topology.Generate(topology.GenerateOptions{LedgerCount: ledgerCount, HubCount: 4, Seed: 1, Skew: 0.8})
	if err != nil {
		b.Fatal(err)
	}
	current := buildRegistry(b, generated)
	for pair := 0; b.Loop(); pair++ {
		request := routing.Request{Source: ir.LedgerID(1 + pair%ledgerCount), Destination: ir.LedgerID(1 + pair/ledgerCount%ledgerCount)}
		routing.FindAlternate(current, request, ir.MaxTime, func(routing.Route) int { return 1 })
	}
}
