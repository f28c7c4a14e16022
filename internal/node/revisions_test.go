package node

import (
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/gateway/gatewaytest"
	"github.com/fallowmere/hopgate/ir"
)

func TestReplicaAsksTheLedgerThatOrdersARestoreWithTheSequencer(t *testing.T) {
	network := gatewaytest.New(t, 1, `
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 100}
  - {name: b, replicas: 4, finality_delay_ms: 100}
  - {name: c, replicas: 4, finality_delay_ms: 100}
links: [{between: [a, b], protocol: light_client}, {between: [a, c], protocol: light_client}]`)
	if sources := selectRevisionSources(network.Registry, 3); !slices.Equal(sources, []ir.LedgerID{1, 2}) {
		t.Fatalf("c asks the ledgers %v, expected 1 and 2", sources)
	}
}
