package bench

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/protocol/standard"
)

func TestSpreadRouteHasTheBestFloorAndThePreferredPath(t *testing.T) {
	description, err := topology.GetPreset(topology.PresetDemo)
	if err != nil {
		t.Fatal(err)
	}
	description.Ledgers[0].SpreadTolerance = 500
	network, err := topology.Build(description, topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{})})
	if err != nil {
		t.Fatal(err)
	}
	spread, err := newRouteTable(network.Registry).findRoute("alpha", "gamma", nil)
	if err != nil || spread.floor != 1100*time.Millisecond {
		t.Fatalf("route %+v, error %v, expected the floor of 1100 ms over hub", spread, err)
	}
	for ledger, expected := range map[string]bool{"bypass": true, "hub": false} {
		if isAffected := (&Fault{Ledgers: []string{ledger}}).isOnRoute(spread); isAffected != expected {
			t.Errorf("isOnRoute is %t for a fault of %s, expected %t", isAffected, ledger, expected)
		}
	}
}
