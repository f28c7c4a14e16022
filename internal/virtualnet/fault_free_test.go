package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/internal/virtualnet"
	"github.com/fallowmere/hopgate/ir"
)

// The leaders' real schedule decides when a destination acknowledges, which package gatewaytest only imitates.
func TestLedgersWithLongFinalityMakeNoRetryWithoutAFault(t *testing.T) {
	t.Parallel()
	n := &pair{t: t}
	description, err := topology.Parse([]byte(`
signers: {attestor: {size: 3, threshold: 2}}
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 12000}
  - {name: beta, replicas: 4, finality_delay_ms: 400}
  - {name: gamma, replicas: 4, finality_delay_ms: 12000}
  - {name: delta, replicas: 4, finality_delay_ms: 6000}
links:
  - {between: [alpha, beta], protocol: committee}
  - {between: [beta, gamma], protocol: light_client}
  - {between: [beta, delta], protocol: optimistic, challenge_window_ms: 15000}`))
	n.requireNoError(err)
	n.Network, err = virtualnet.New(description, virtualnet.Options{Seed: 1, Applications: []app.Application{inbox.Application{}}})
	n.requireNoError(err)
	n.World.RunFor(20 * time.Second)
	ledgers := []ir.LedgerID{alpha, beta, gamma, delta}
	for _, roundCount := range []int{1, 30} { // Single messages, and a load that ends.
		for range roundCount {
			for _, source := range ledgers {
				var sends []ir.Operation
				for _, destination := range ledgers {
					if destination != source {
						sends = append(sends, &ir.Send{Destination: destination, Application: inbox.Name})
					}
				}
				n.Submit(source, n.SignOperations(source, sends...), func(ir.Response) {})
			}
			n.World.RunFor(500 * time.Millisecond)
		}
		n.World.RunFor(100 * time.Second)
	}
	for _, id := range ledgers {
		if totals := n.getOverview(id).Totals; totals.Settled != 93 || totals.Retried != 0 {
			t.Errorf("ledger %d has settled %d messages with %d retries, expected 93 with 0", id, totals.Settled, totals.Retried)
		}
	}
}
