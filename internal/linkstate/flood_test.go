package linkstate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

func buildReferenceRegistry(t *testing.T) *registry.Registry {
	description, _ := topology.GetPreset(topology.PresetFallowmere)
	network, err := topology.Build(description, topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{})})
	if err != nil {
		t.Fatal(err)
	}
	return network.Registry
}

func TestFloodTreeReachesEachLedgerOnceOverAShortestPath(t *testing.T) {
	current := buildReferenceRegistry(t)
	ledgers := current.Records().Ledgers
	for _, origin := range ledgers {
		depths := map[ir.LedgerID]int{origin.ID: 0}
		for queue := []ir.LedgerID{origin.ID}; len(queue) > 0; queue = queue[1:] {
			trees := newFloodTrees(current, queue[0])
			for _, child := range trees.listChildren(origin.ID) {
				if _, isReached := depths[child]; isReached {
					t.Fatalf("the tree of %s has ledger %d twice", origin.Name, child)
				}
				depths[child], queue = depths[queue[0]]+1, append(queue, child)
			}
		}
		if len(depths) != len(ledgers) {
			t.Fatalf("the tree of %s has %d ledgers, expected %d", origin.Name, len(depths), len(ledgers))
		}
		for id, depth := range depths {
			for _, profile := range current.GetOutbound(id) {
				if depths[profile.To.ID] > depth+1 {
					t.Fatalf("the tree of %s has %s at depth %d, expected at most %d", origin.Name, profile.To.Name, depths[profile.To.ID], depth+1)
				}
			}
		}
	}
}

func TestHintsFollowTheTreeAndFaultsGoToAllNeighbours(t *testing.T) {
	current := buildReferenceRegistry(t)
	self := current.Records().Ledgers[0].ID
	s := newSession(&Monitor{env: newFixture(t).monitor.env, config: Config{Ledger: self}})
	s.registry = current
	s.updateNeighbours()
	var all []ir.LedgerID
	for _, peer := range s.neighbours {
		all = append(all, peer.ledger)
	}
	origin, other := all[0], all[1]
	children := s.floodTrees.listChildren(origin)
	if len(children) == 0 || len(children) >= len(all) {
		t.Fatalf("%d of %d neighbours are children, expected some", len(children), len(all))
	}
	stalled, unreachable := []ir.LinkReport{{Link: 2, Fault: ir.LinkStalled}}, []ir.LinkReport{{Link: 2, Fault: ir.LinkUnreachable}}
	for _, step := range []struct {
		description string
		added       advertisement
		expected    []ir.LedgerID
	}{
		{"a change of the load", advertisement{ledger: origin, isBusy: true}, children},
		{"a new fault", advertisement{ledger: origin, reports: stalled}, all},
		{"a change of the load during that fault", advertisement{ledger: origin, reports: stalled, isBusy: true}, children},
		{"the end of that fault", advertisement{ledger: origin}, all},
		{"an unreachable link", advertisement{ledger: other, reports: unreachable}, all},
		{"a change of the load while a link is unreachable", advertisement{ledger: origin, isBusy: true}, all},
	} {
		s.addAdvertisement(&step.added)
		for _, peer := range s.neighbours {
			if actual, expected := peer.urgentSerial == step.added.serial, slices.Contains(step.expected, peer.ledger); actual != expected {
				t.Errorf("%s is urgent for ledger %d: %t, expected %t", step.description, peer.ledger, actual, expected)
			}
		}
	}
}
