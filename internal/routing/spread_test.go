package routing_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	hubCount, edgeCount = 3, 20
	pairCount           = edgeCount * (edgeCount - 1)
)

// buildStar returns hubs 1 to 3, with finality delays of 400, 400 and 450 ms, and edges that link to each.
func buildStar(t *testing.T, tolerance ir.Duration) *registry.Registry {
	t.Helper()
	star := &topology.Topology{}
	for index, delay := range [hubCount]ir.Duration{400, 400, 450} {
		star.Ledgers = append(star.Ledgers, topology.Ledger{Name: fmt.Sprint("hub-", index), Replicas: 4, FinalityDelay: delay})
	}
	for index := range edgeCount {
		name := fmt.Sprint("edge-", index)
		star.Ledgers = append(star.Ledgers, topology.Ledger{Name: name, Replicas: 4, SpreadTolerance: tolerance})
		for _, hub := range star.Ledgers[:hubCount] {
			star.Links = append(star.Links, topology.Link{Between: []string{name, hub.Name}, Protocol: "light_client"})
		}
	}
	return buildRegistry(t, star)
}

// listHubs returns the hub on the preferred path of each pair of edges.
func listHubs(t *testing.T, current *registry.Registry, policy ir.Policy) (hubs []ir.LedgerID) {
	t.Helper()
	edges := current.Records().Ledgers[hubCount:]
	for _, source := range edges {
		for _, destination := range edges {
			if source.ID == destination.ID {
				continue
			}
			request := routing.Request{Source: source.ID, Destination: destination.ID, Policies: []*ir.Policy{&policy}}
			route, err := routing.FindPreferred(current, request)
			if err != nil || route.Path.Len() != 2 || !routing.IsAllowed(current, request, route.Path) || route.Floor != routing.GetFloor(current, route.Path) {
				t.Fatalf("%s to %s has route %+v, error %v", source.Name, destination.Name, route, err)
			}
			hubs = append(hubs, current.GetProfile(route.Path[0]).To.ID)
		}
	}
	return hubs
}

func TestPairsSpreadEvenlyWithinTheTolerance(t *testing.T) {
	for tolerance, expected := range map[ir.Duration][hubCount]int{
		0:  {pairCount / 2, pairCount / 2, 0},
		49: {pairCount / 2, pairCount / 2, 0},
		50: {pairCount / 3, pairCount / 3, pairCount / 3},
		// Paths of four hops are within this tolerance too.
		1000: {pairCount / 3, pairCount / 3, pairCount / 3},
	} {
		var counts [hubCount]int
		for _, hub := range listHubs(t, buildStar(t, tolerance), ir.Policy{}) {
			counts[hub-1]++
		}
		isWithinQuarter := func(count, expected int) bool { return 4*count >= 3*expected && 4*count <= 5*expected }
		if !slices.EqualFunc(counts[:], expected[:], isWithinQuarter) {
			t.Errorf("with a tolerance of %d ms the hubs have %v pairs, expected about %v", tolerance, counts, expected)
		}
	}
}

func TestExcludingAHubMovesOnlyItsPairs(t *testing.T) {
	const excluded ir.LedgerID = 1
	current := buildStar(t, 50)
	after := listHubs(t, current, ir.Policy{ExcludedLedgers: []ir.LedgerID{excluded}})
	for index, before := range listHubs(t, current, ir.Policy{}) {
		if (after[index] != before) != (before == excluded) {
			t.Fatalf("pair %d had hub %d, and has hub %d without hub %d", index, before, after[index], excluded)
		}
	}
}

func TestSpreadingPrefersFewerHopsAndKeepsPinnedPaths(t *testing.T) {
	description, err := topology.Parse([]byte(`
ledgers: [{name: a, replicas: 4, spread_tolerance_ms: 100}, {name: hub, replicas: 4, finality_delay_ms: 400}, {name: b, replicas: 4}]
links:
  - {between: [a, hub], protocol: optimistic, challenge_window_ms: 10}
  - {between: [a, hub], protocol: light_client}
  - {between: [hub, b], protocol: light_client}
  - {between: [a, b], protocol: optimistic, challenge_window_ms: 500}`))
	if err != nil {
		t.Fatal(err)
	}
	current := buildRegistry(t, description)
	for name, test := range map[string]struct {
		request routing.Request
		floor   ir.Duration
	}{
		"direct link":              {routing.Request{Source: 1, Destination: 3}, 500},
		"fastest pinned link":      {routing.Request{Source: 1, Destination: 3, Via: []ir.LedgerID{1, 2, 3}}, 400},
		"source without tolerance": {routing.Request{Source: 3, Destination: 1}, 400},
	} {
		if route, err := routing.FindPreferred(current, test.request); err != nil || route.Floor != test.floor {
			t.Errorf("%s: route %+v, error %v, expected a floor of %d ms", name, route, err, test.floor)
		}
	}
}
