package bench

import (
	"math"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/bench/flowmix"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

func TestGeneratedWorkloadsHaveTheirShape(t *testing.T) {
	routes := buildRoutes(t, topology.PresetFallowmere)
	countIf := func(isCounted bool) float64 {
		if isCounted {
			return 1
		}
		return 0
	}
	// getValue gets the first arrival and each one. Its mean is expected within tolerance.
	for name, test := range map[string]struct {
		getValue            func(first, next arrival) float64
		expected, tolerance float64
	}{
		"four-hops": {func(_, next arrival) float64 { return countIf(len(next.route.hops) == 4) }, 0.8, 0.02},
		"optimistic": {func(_, next arrival) float64 {
			return countIf(flowmix.Path(next.route.hops).HasWindow())
		}, 0.8, 0.02},
		"through-hubs": {func(_, next arrival) float64 {
			path := flowmix.Path(next.route.hops)
			return countIf(path.HasIntermediate("hub-a") || path.HasIntermediate("hub-b"))
		}, 1, 0},
		"ordered-fan-out": {func(first, next arrival) float64 {
			return countIf(next.ordered && next.route.source == first.route.source)
		}, 1, 0},
		"one-destination": {func(first, next arrival) float64 {
			return countIf(next.route.destination == first.route.destination)
		}, 1, 0},
		"large-payloads": {func(_, next arrival) float64 { return float64(next.payloadSize) }, 1024, 40},
	} {
		var busiestRoutes [2]*route
		for seed := range busiestRoutes {
			options := &Options{Workload: name, Rate: 10_000, Duration: time.Second, Seed: uint64(seed)}
			r := &run{options: options, routes: routes}
			if _, err := r.loadWorkload(); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			arrivals, _ := readArrivals(r.workload)
			sum, counts := 0.0, map[*route]int{}
			for _, next := range arrivals {
				sum += test.getValue(arrivals[0], next)
				if counts[next.route]++; counts[next.route] > counts[busiestRoutes[seed]] {
					busiestRoutes[seed] = next.route
				}
			}
			if mean := sum / float64(len(arrivals)); !(math.Abs(mean-test.expected) <= test.tolerance) || len(counts) < 20 {
				t.Errorf("%s, seed %d: the mean is %v on %d pairs, expected %v", name, seed, mean, len(counts), test.expected)
			}
		}
		if busiestRoutes[0] == busiestRoutes[1] {
			t.Errorf("%s: two seeds have the same busiest pair", name)
		}
	}
}

func TestWorkloadWithoutASuitablePathIsRefused(t *testing.T) {
	pair := buildTopologyRoutes(t, &topology.Topology{
		Ledgers: []topology.Ledger{{Name: "a", Replicas: 4, FinalityDelay: 100}, {Name: "b", Replicas: 4, FinalityDelay: 100}},
		Links:   []topology.Link{{Between: []string{"a", "b"}, Protocol: "light_client"}},
	})
	for _, name := range []string{"four-hops", "optimistic", "through-hubs"} {
		if _, err := GenerateLoad(pair.registry, name, 1); ir.GetCode(err) != ir.CodeNoPath {
			t.Errorf("%s: got the error %v, expected %s", name, err, ir.CodeNoPath)
		}
	}
}
