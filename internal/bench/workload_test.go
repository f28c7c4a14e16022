package bench

import (
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/protocol/standard"
)

func buildRoutes(t testing.TB, presetName string) *routeTable {
	t.Helper()
	preset, err := topology.GetPreset(presetName)
	if err != nil {
		t.Fatal(err)
	}
	return buildTopologyRoutes(t, preset)
}

func buildTopologyRoutes(t testing.TB, described *topology.Topology) *routeTable {
	t.Helper()
	network, err := topology.Build(described, topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{}), Applications: []string{"inbox"}})
	if err != nil {
		t.Fatal(err)
	}
	return newRouteTable(network.Registry)
}

func readArrivals(w workload) (arrivals []arrival, err error) {
	for {
		next, err := w.getNext()
		if errors.Is(err, io.EOF) {
			return arrivals, nil
		} else if err != nil {
			return nil, err
		}
		arrivals = append(arrivals, next)
	}
}

func TestShardsTogetherGenerateTheReferenceMix(t *testing.T) {
	flows, err := getDefaultFlows(buildRoutes(t, topology.PresetFallowmere), 1)
	if err != nil {
		t.Fatal(err)
	}
	shares := map[string]float64{}
	for index := 1; index <= 3; index++ {
		options := &Options{Rate: 30_000, Duration: 5 * time.Second, Seed: 1, Shard: Shard{Index: index, Count: 3}}
		arrivals, _ := readArrivals(newPoissonWorkload(options, flows, 1))
		for _, next := range arrivals {
			if !options.Shard.hasLedger(next.route.source.ID) {
				t.Fatalf("shard %v sends from %s", options.Shard, next.route.source.Name)
			}
			names := listGroups(next.route)
			if next.ordered {
				names = append(names, "ordered")
			}
			if next.payloadSize == 256 {
				names = append(names, "256 bytes")
			}
			for _, name := range names {
				shares[name] += 1.0 / 150_000
			}
		}
	}
	for name, expected := range map[string]float64{"all": 1, "hops/1": 0.15, "hops/2": 0.45, "hops/3": 0.28, "hops/4": 0.12, "window/with": 0.25, "ordered": 0.22, "256 bytes": 0.25} {
		if math.Abs(shares[name]-expected) > 0.015 {
			t.Errorf("the share of %s is %.3f, expected %.2f", name, shares[name], expected)
		}
	}
}

func TestParseFlows(t *testing.T) {
	routes := buildRoutes(t, topology.PresetDemo)
	flows, err := parseFlows(strings.NewReader("\ufeff\"Source\",destination,weight,ordered\r\n\r\nalpha, rollup,2,TRUE\r\n,,,\r\nhub,beta,0,\r\n"), routes)
	if err != nil || len(flows) != 1 || !flows[0].ordered || flows[0].weight != 2 || flows[0].route.floor != 3500*time.Millisecond {
		t.Errorf("got the flows %+v and the error %v", flows, err)
	}
	for text, expected := range map[string]string{
		"source,destination,wieght\n":                              "line 1: column \"wieght\"",
		"source,weight\n":                                          "line 1: the header lacks",
		"source,destination,weight\n\nalpha,nowhere,1\n":           "line 3: no ledger is called",
		"source,destination,weight\nalpha,hub,NaN\n":               "line 2: weight",
		"source,destination,weight\nalpha,hub\n":                   "line 2: the row has 2 fields",
		"source,destination,weight\nalpha,alpha,1\n":               "line 2: there is no allowed path",
		"source,destination,weight,ordered\nhub,beta,1,x":          "line 2: ordered",
		"source;destination;weight\n":                              "with commas between the fields",
		"source,destination,weight,\nalpha,hub,1,\nhub,beta,1,x\n": "line 3: field 4",
		"": "no row",
	} {
		if _, err := parseFlows(strings.NewReader(text), routes); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave the error %v, expected %q", text, err, expected)
		}
	}
}

func TestEndlessFlowsFileIsRefused(t *testing.T) {
	_, err := parseFlows(rand.NewChaCha8([32]byte{}), buildRoutes(t, topology.PresetDemo))
	if err == nil || !strings.Contains(err.Error(), "too_large") {
		t.Errorf("the error is %v, expected too_large", err)
	}
}

func TestTrace(t *testing.T) {
	routes := buildRoutes(t, topology.PresetDemo)
	readTrace := func(text string) ([]arrival, error) {
		return readArrivals(newTraceWorkload(&Options{Trace: strings.NewReader(text)}, routes))
	}
	const first = `{"at_us":500,"source":"alpha","destination":"beta"}`
	arrivals, err := readTrace("\ufeff" + first + "\r\n\r\n" +
		`{"at_us":1500,"source":"alpha","destination":"beta","channel":"c","ordered":true,"payload_bytes":9,"path":["alpha","bypass","beta"],"timeout_ms":60000}`)
	if err != nil || len(arrivals) != 2 {
		t.Fatalf("got %d arrivals and the error %v", len(arrivals), err)
	}
	expected := []arrival{{route: routes.routes[0]}, {
		offset: time.Millisecond, route: routes.routes[1], channel: "c", ordered: true, payloadSize: 9, timeout: time.Minute,
	}}
	if !slices.Equal(arrivals, expected) || arrivals[0].route.floor != 800*time.Millisecond || arrivals[1].route.floor != 1300*time.Millisecond {
		t.Errorf("got %+v, expected %+v", arrivals, expected)
	}
	for text, expected := range map[string]string{
		`{"at_us":499,"source":"alpha","destination":"hub"}`: "sort the trace",
		`{"at_us":500,"sorce":"alpha"}`:                      "unknown field",
		`{"source":"alpha","destination":"hub"}`:             "at_us is missing",
		`{"at_us":500.0}`:                                    `key "at_us" has a JSON number 500.0`,
		"\xff\xfe{\x00":                                      "not UTF-8",
		`{"at_us":500,"payload_bytes":-1}`:                   "payload_bytes",
		`{"at_us":500,"source":"alpha","destination":"x"}`:   "no ledger is called",
		first + first:                                        "more than one",
		strings.Repeat("x", 1<<17):                           "longer than",
	} {
		if _, err := readTrace(first + "\n\n" + text); err == nil || !strings.Contains(err.Error(), "line 3: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.60q gave the error %v, expected %q on line 3", text, err, expected)
		}
	}
}
