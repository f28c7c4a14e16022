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

// newLargeNetworkSession returns a session of the ledger called name in a network with two wide hubs.
func newLargeNetworkSession(t *testing.T, name string) (*session, *fixture) {
	description, _, err := topology.Generate(topology.GenerateOptions{LedgerCount: 100, HubCount: 2, Seed: 7})
	if err != nil {
		t.Fatal(err)
	}
	network, err := topology.Build(description, topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{})})
	if err != nil {
		t.Fatal(err)
	}
	f := newFixture(t)
	s := newSession(&Monitor{Replica: f, env: f.monitor.env, config: Config{Ledger: network.Registry.GetLedgerByName(name).ID}})
	s.registry = network.Registry
	s.updateNeighbours()
	return s, f
}

func TestWideLedgerSendsHintsOnlyAlongTheirTreeAndAtItsTicks(t *testing.T) {
	s, _ := newLargeNetworkSession(t, "hub-00")
	origin := s.neighbours[0].ledger
	children := s.floodTrees.listChildren(origin)
	if !s.isWide(s.monitor.config.Ledger) || len(children) == 0 || len(children) >= len(s.neighbours)-1 {
		t.Fatalf("%d of %d neighbours are children, expected some of a wide ledger's", len(children), len(s.neighbours))
	}
	stalled := []ir.LinkReport{{Link: 2, Fault: ir.LinkStalled}}
	for _, step := range []struct {
		description        string
		added              []advertisement
		isForAll, isUrgent bool
	}{
		{"the first advertisement", []advertisement{{}}, true, false},
		{"a change of the load", []advertisement{{isBusy: true}}, false, false},
		{"a fault and then a change of the load", []advertisement{{reports: stalled}, {reports: stalled, isBusy: true}}, true, true},
		{"a change of the load during that fault", []advertisement{{reports: stalled}}, false, false},
		{"the end of that fault", []advertisement{{}}, true, true},
	} {
		acknowledgedSerial := s.database.serial
		for _, added := range step.added {
			added.ledger = origin
			s.addAdvertisement(&added)
		}
		for _, peer := range s.neighbours {
			isSent, isUrgent := len(s.listAdvertisements(peer, acknowledgedSerial)) > 0, peer.urgentSerial > acknowledgedSerial
			if expected := step.isForAll || slices.Contains(children, peer.ledger); isSent != expected || isUrgent != step.isUrgent {
				t.Errorf("ledger %d gets %s: %t, at once: %t, expected %t and %t", peer.ledger, step.description, isSent, isUrgent, expected, step.isUrgent)
			}
			if len(s.listAdvertisements(peer, 0)) != 1 {
				t.Errorf("a new leader of ledger %d does not get %s", peer.ledger, step.description)
			}
		}
	}
}

func TestLedgerFollowsTheTicksOfReachableWideNeighboursOnly(t *testing.T) {
	hubSession, _ := newLargeNetworkSession(t, "hub-00")
	outbound := hubSession.registry.GetOutbound(hubSession.monitor.config.Ledger)
	index := slices.IndexFunc(outbound, func(profile *registry.Profile) bool {
		return !hubSession.isWide(profile.To.ID) && len(hubSession.registry.GetOutbound(profile.To.ID)) > 3
	})
	s, f := newLargeNetworkSession(t, outbound[index].To.Name)
	s.gateway = f
	deliverLevel := func(peer *neighbour, level byte) {
		peer.session = 1 // A new session would be answered.
		frame := (&heartbeat{ledger: peer.ledger, session: 1, tickLevel: level}).encode()
		if err := s.receiveFrame(s.registry.GetValidators(peer.ledger).Members[0], frame); err != nil {
			t.Fatal(err)
		}
	}
	hub := findNeighbour(s.neighbours, hubSession.monitor.config.Ledger)
	deliverLevel(hub, 3)
	deliverLevel(s.neighbours[slices.IndexFunc(s.neighbours, func(peer *neighbour) bool { return !s.isWide(peer.ledger) })], 5)
	if s.exchangeTickLevels(); f.receiverLevel != 3 || s.tickLevel != 2 {
		t.Errorf("the leader follows level %d and asks for %d, expected 3 and 2", f.receiverLevel, s.tickLevel)
	}
	hub.silentTickCount = unreachableTickCount
	if s.exchangeTickLevels(); f.receiverLevel != 0 {
		t.Errorf("the leader follows level %d of an unreachable hub, expected 0", f.receiverLevel)
	}
}
