package client

import (
	"math/rand/v2"
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// The client has revision 1, which may be the one that activates the fences.
func TestHeartbeatWithoutARulesVersionNeedsTheRevisionOfTheClient(t *testing.T) {
	network, err := topology.Build(&topology.Topology{Ledgers: []topology.Ledger{{Name: "A", Replicas: 4}}},
		topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{}), Applications: []string{"inbox"}})
	if err != nil {
		t.Fatal(err)
	}
	signed, err := network.Registry.SignRevision("test", registry.Records{}, network.OperatorKeys)
	if err != nil {
		t.Fatal(err)
	}
	current, err := network.Registry.Apply(signed)
	if err != nil {
		t.Fatal(err)
	}
	record := current.GetLedgerByName("A")
	p := &Producer{client: &Client{}, ledger: record.ID}
	p.client.registry.Store(current)
	for _, test := range []struct {
		recordVersion, reportedVersion uint32
		revision                       uint64
		expected                       bool
	}{{3, 0, 0, false}, {3, 0, 1, true}, {3, 0, 2, true}, {2, 0, 1, false}, {3, 2, 1, false}, {3, 3, 0, true}} {
		record.RulesVersion = test.recordVersion
		heartbeat := &hopgatev1.SubmitStreamResponse{Revision: test.revision, RulesVersion: test.reportedVersion}
		if actual := p.hasLedgerFences(heartbeat); actual != test.expected {
			t.Errorf("hasLedgerFences returned %t for %+v", actual, test)
		}
	}
}
