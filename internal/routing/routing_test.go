package routing_test

import (
	"encoding/csv"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

func buildPreset(t *testing.T, name string) *registry.Registry {
	t.Helper()
	preset, err := topology.GetPreset(name)
	if err != nil {
		t.Fatal(err)
	}
	return buildRegistry(t, preset)
}

func buildRegistry(t testing.TB, description *topology.Topology) *registry.Registry {
	t.Helper()
	network, err := topology.Build(description, topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{})})
	if err != nil {
		t.Fatal(err)
	}
	return network.Registry
}

func TestReferenceFlows(t *testing.T) {
	current := buildPreset(t, topology.PresetFallowmere)
	rows, err := csv.NewReader(strings.NewReader(topology.FallowmereFlows)).ReadAll()
	if err != nil || len(rows) != 1+3540 {
		t.Fatalf("%d rows, error %v", len(rows), err)
	}
	for _, row := range rows[1:] {
		request := routing.Request{Source: current.GetLedgerByName(row[0]).ID, Destination: current.GetLedgerByName(row[1]).ID}
		route, err := routing.Find(current, request)
		if err != nil || strconv.Itoa(route.Path.Len()) != row[4] || strconv.Itoa(int(route.Floor)) != row[5] ||
			routing.GetFloor(current, route.Path) != route.Floor || !routing.IsAllowed(current, request, route.Path) {
			t.Fatalf("flow %v has route %+v, error %v", row, route, err)
		}
	}
}

func TestPoliciesAndPinnedPaths(t *testing.T) {
	current := buildPreset(t, topology.PresetDemo)
	const alpha, hub, beta, bypass = 1, 2, 3, 6
	for name, test := range map[string]struct {
		policy ir.Policy
		via    []ir.LedgerID
		floor  ir.Duration
		code   ir.Code
	}{
		"default":         {floor: 800},
		"excluded hub":    {policy: ir.Policy{ExcludedLedgers: []ir.LedgerID{hub, alpha, beta}}, floor: 1300},
		"pinned":          {via: []ir.LedgerID{alpha, bypass, beta}, floor: 1300},
		"missing link":    {via: []ir.LedgerID{alpha, beta}, code: ir.CodeNoPath},
		"repeated ledger": {via: []ir.LedgerID{alpha, hub, alpha, hub, beta}, code: ir.CodeNoPath},
		"wrong end":       {via: []ir.LedgerID{alpha, hub}, code: ir.CodeInvalidArgument},
		"one protocol":    {policy: ir.Policy{Protocols: []string{"committee"}}, code: ir.CodeNoPath},
		"threshold":       {policy: ir.Policy{MinThreshold: 4}, code: ir.CodeNoPath},
		"one hop":         {policy: ir.Policy{MaxHops: 1}, code: ir.CodeNoPath},
	} {
		route, err := routing.Find(current, routing.Request{Source: alpha, Destination: beta, Policies: []*ir.Policy{&test.policy}, Via: test.via})
		if route.Floor != test.floor || err != nil && err.Code != test.code {
			t.Errorf("%s: route %+v, error %v", name, route, err)
		}
	}
}
