package topology_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

func newOptions(seed byte) topology.Options {
	return topology.Options{Protocols: standard.NewSet(), Random: rand.NewChaCha8([32]byte{seed}), Applications: []string{"inbox"}}
}

func buildText(text string) (*topology.Network, error) {
	description, err := topology.Parse([]byte(text))
	if err != nil {
		return nil, err
	}
	return topology.Build(description, newOptions(1))
}

func buildPreset(t *testing.T, name string, options topology.Options) *topology.Network {
	t.Helper()
	description, err := topology.GetPreset(name)
	if err != nil {
		t.Fatal(err)
	}
	network, err := topology.Build(description, options)
	if err != nil {
		t.Fatal(err)
	}
	if err := options.Protocols.CheckRegistry(network.Registry); err != nil {
		t.Fatal(err)
	}
	return network
}

func findRoute(t *testing.T, current *registry.Registry, source, destination string, policies ...*ir.Policy) routing.Route {
	t.Helper()
	route, err := routing.Find(current, routing.Request{
		Source: current.GetLedgerByName(source).ID, Destination: current.GetLedgerByName(destination).ID, Policies: policies,
	})
	if err != nil {
		t.Fatalf("%s to %s: %v", source, destination, err)
	}
	return route
}

const twoLedgers = `ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 100}
  - {name: b, replicas: 5, finality_delay_ms: 200}
`

func TestEquivalentFilesGiveTheSameNetwork(t *testing.T) {
	clean := twoLedgers + "links:\n  - {between: [a, b], protocol: light_client}\n"
	asJSON := "{\n\t\"ledgers\":[{\"name\":\"a\",\"replicas\":4,\"finality_delay_ms\":1e2},\n\t\t{\"name\":\"b\",\"replicas\":5,\"finality_delay_ms\":200.0}],\n" +
		"\t\"links\": [{\"between\": [\"a\", \"b\"], \"protocol\": \"light_client\"}]\n}\n"
	expected, err := buildText(clean)
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{
		"\ufeff" + clean, strings.ReplaceAll(clean, "\n", "\r\n\r\n"), strings.Replace(clean, "light_client", "Light-Client", 1),
		asJSON, "\ufeff\r\n" + strings.ReplaceAll(asJSON, "\n", "\r\n"),
	} {
		if actual, err := buildText(text); err != nil || !reflect.DeepEqual(actual.Manifest, expected.Manifest) {
			t.Errorf("%q gives another manifest (error %v)", text, err)
		}
	}
}

func TestErrorsNameTheLineAndCause(t *testing.T) {
	const link = "links:\n  - {between: [a, b], "
	for suffix, expected := range map[string]string{
		"  - {name: c, replica: 4}":                                               `line 4: unknown key "replica"`,
		"  - {name: A, replicas: 4}":                                              `line 4: ledger "A": duplicate`,
		"  - {name: c, replicas: 3}":                                              "line 4: ledger \"c\": replicas is 3",
		"  - {name: c, replicas: 4.5}":                                            "line 4: 4.5 is not a whole number",
		"  - {name: c, replicas: many}":                                           "line 4: the value is `many`, expected a whole number",
		"  - {name: ../c, replicas: 4}":                                           `line 4: ledger "../c": name`,
		"  - {name: c, replicas: 4, spread_tolerance_ms: -1}":                     "spread_tolerance_ms is -1",
		"  - {name: c, replicas: 4, finality_delay_ms: -1}":                       "finality_delay_ms is -1",
		"  - {name: c, replicas: 4, limits: {payload_bytes: 9999999}}":            "payload_bytes is 9999999",
		"  - {name: c, name: d}":                                                  `line 4: mapping key "name" already defined`,
		"  -\n":                                                                   "line 4: the list item is empty",
		"---\nledgers: []":                                                        "data after its first document",
		"links:\n  - {between: [a, x], protocol: committee}":                      `line 5: link ["a" "x"]: unknown ledger "x"`,
		"links:\n  - {between: [a, a], protocol: committee}":                      "line 5: link [\"a\" \"a\"]: between must name two different",
		"links:\n  - {between: [a], protocol: committee}":                         "between must name two different",
		link + "protocol: zk}":                                                    `unknown protocol "zk", expected one of committee, light_client, optimistic`,
		link + "protocol: committee, challenge_window_ms: 5}":                     "has no challenge window",
		link + "protocol: optimistic, challenge_window_ms: 0}":                    "challenge_window_ms is 0",
		link + "protocol: committee, signers: {watcher: {size: 3}}}":              `unknown role "watcher"`,
		link + "protocol: committee}\n  - {between: [b, a], protocol: Committee}": "line 6: link [\"b\" \"a\"]: duplicate link",
		"signers: {attestor: {size: 7, threshold: 0}}":                            "line 4: signers: attestor threshold is 0",
		"signers: {attestor: {size: 3, threshold: 4}}":                            "threshold is 4, expected 1 to 3",
		"clients: [{name: admin}]":                                                `line 4: client "admin": duplicate`,
		"applications: [{name: swap}]":                                            `line 4: application "swap": this binary has only`,
		"applications: [{name: inbox, policy: {excluded_ledgers: [x]}}]":          `unknown ledger "x"`,
		"applications: [{name: inbox, allowed_senders: [x]}]":                     `unknown client "x"`,
		"#" + strings.Repeat("x", topology.MaxFileSize):                           "exceeds",
	} {
		if _, err := buildText(twoLedgers + suffix); err == nil || !strings.Contains(err.Error(), expected) || ir.GetCode(err) == ir.CodeInternal {
			t.Errorf("%.80q: error is %v, expected a coded one with %q", suffix, err, expected)
		}
	}
}

func TestAllowedSendersNeedAnApplicationThatClientsSendTo(t *testing.T) {
	options := newOptions(1)
	options.SetApplications([]app.Application{inbox.Application{}, lending.Application{}})
	for name, isAccepted := range map[string]bool{"inbox": true, "lending": false} {
		text := twoLedgers + "applications: [{name: " + name + ", allowed_senders: [admin]}]"
		description, err := topology.Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		_, err = topology.Build(description, options)
		if (err == nil) != isAccepted || err != nil && !strings.Contains(err.Error(), "would restrict nobody") {
			t.Errorf("allowed_senders of %s gives the error %v, expected acceptance: %t", name, err, isAccepted)
		}
	}
}

func TestOptionalKeysReachTheRegistry(t *testing.T) {
	network, err := buildText(twoLedgers + `  - {name: c, replicas: 7, block_interval_ms: 25, no_transit: true, rate_limit: 9, limits: {event_bytes: 4096}}
links:
  - {between: [a, b], protocol: committee}
  - {between: [a, b], protocol: committee, signers: {attestor: {size: 9, threshold: 8}}}
  - {between: [a, c], protocol: optimistic}
signers: {attestor: {size: 3, threshold: 2}}
clients: [{name: shop}]
applications:
  - {name: inbox, policy: {protocols: [Light-Client], max_hops: 2, excluded_ledgers: [c]}, allowed_sources: [b], allowed_senders: [shop]}
`)
	if err != nil {
		t.Fatal(err)
	}
	current := network.Registry
	if c := current.GetLedgerByName("c"); c.BlockInterval != 25 || !c.NoTransit || c.RateLimit != 9 || c.Limits.EventBytes != 4096 {
		t.Errorf("ledger c is %+v", c)
	}
	if first, second := current.GetProfile(2).GetThreshold(), current.GetProfile(5).GetThreshold(); first != 2 || second != 8 {
		t.Errorf("thresholds are %d and %d, expected 2 and 8", first, second)
	}
	if window := current.GetProfile(6).Link.ChallengeWindow; window != 10*ir.Minute {
		t.Errorf("default window is %d", window)
	}
	expected := &registry.Application{
		Name: "inbox", AllowedSources: []ir.LedgerID{2}, AllowedSenders: []string{"shop"},
		Policy: ir.Policy{Protocols: []string{"light_client"}, MaxHops: 2, ExcludedLedgers: []ir.LedgerID{3}},
	}
	if actual := current.GetApplication("inbox"); !reflect.DeepEqual(actual, expected) {
		t.Errorf("application is %+v, expected %+v", actual, expected)
	}
	if shop := current.GetClient("shop"); shop.Administrator || shop.Key != network.ClientKeys["shop"].Public() || !current.GetClient("admin").Administrator {
		t.Errorf("clients are %+v", current.Records().Clients)
	}
}

func TestDemoRoutes(t *testing.T) {
	current := buildPreset(t, topology.PresetDemo, newOptions(1)).Registry
	for index, destination := range []string{"hub", "beta", "gamma", "rollup"} {
		if hopCount := findRoute(t, current, "alpha", destination).Path.Len(); hopCount != index+1 {
			t.Errorf("%s is %d hops away, expected %d", destination, hopCount, index+1)
		}
	}
	protocols := map[string]bool{}
	for _, link := range findRoute(t, current, "alpha", "rollup").Path.Links() {
		protocols[current.GetProfile(link).Link.Protocol] = true
	}
	if len(protocols) != 3 {
		t.Errorf("the longest path has the protocols %v", protocols)
	}
	findRoute(t, current, "alpha", "rollup", &ir.Policy{ExcludedLedgers: []ir.LedgerID{current.GetLedgerByName("hub").ID}})
}

func TestFallowmereLayout(t *testing.T) {
	if actual := fmt.Sprintf("%x", sha256.Sum256([]byte(topology.FallowmereFlows))); actual != "030fdda601859532d4e4291f4c529baa5c49d55cceb4b2843be016e8976e40ab" {
		t.Errorf("the reference flows have changed: SHA-256 is %s", actual)
	}
	network := buildPreset(t, topology.PresetFallowmere, newOptions(1))
	current, roleCounts, addresses := network.Registry, map[string]int{}, map[string]bool{"": true}
	for _, process := range current.Records().Processes {
		roleCounts[process.Role]++
		addresses[process.Address], addresses[process.APIAddress] = true, true
	}
	if expected := map[string]int{"replica": 334, "relayer": 12, "attestor": 28, "proposer": 4, "watcher": 6}; !reflect.DeepEqual(roleCounts, expected) {
		t.Errorf("roles are %v, expected %v", roleCounts, expected)
	}
	if expected := len(current.Records().Processes) + 334 + 1; len(addresses) != expected || !addresses["127.0.0.1:7000"] {
		t.Errorf("%d distinct addresses, expected %d from 127.0.0.1:7000", len(addresses), expected)
	}
	for _, keySet := range current.Records().KeySets {
		for index, member := range keySet.Members {
			if _, ok := network.ProcessKeys[member][keySet.Epochs[0].Keys[index]]; !ok || len(network.ProcessKeys[member]) != 1 {
				t.Errorf("%s does not hold exactly its key of %s", member, keySet.Name)
			}
		}
	}
	hub := current.GetLedgerByName("hub-a")
	for _, ledger := range current.Records().Ledgers {
		if len(ledger.Relayers) != 2 || ledger.ID != hub.ID && slices.Contains(ledger.Relayers, hub.Relayers[0]) {
			t.Errorf("%s has the relayers %v; hub-a has %v", ledger.Name, ledger.Relayers, hub.Relayers)
		}
		keySets := map[string]*registry.KeySet{}
		for _, profile := range current.GetOutbound(ledger.ID) {
			for role, keySet := range profile.KeySets {
				if keySets[role] != nil && keySets[role] != keySet {
					t.Errorf("%s has two key sets of role %s", ledger.Name, role)
				}
				keySets[role] = keySet
			}
		}
	}
}

func TestRandomnessDecidesTheKeys(t *testing.T) {
	first := buildPreset(t, topology.PresetFallowmere, newOptions(1)).Manifest
	if !reflect.DeepEqual(first, buildPreset(t, topology.PresetFallowmere, newOptions(1)).Manifest) {
		t.Error("one seed gives two manifests")
	}
	if other := buildPreset(t, topology.PresetFallowmere, newOptions(2)).Manifest; other.Network == first.Network || other.Clients[0].Key == first.Clients[0].Key {
		t.Error("two seeds give the same network ID or key")
	}
	options := newOptions(1)
	options.Random = strings.NewReader(strings.Repeat("x", 40))
	if _, err := topology.Build(&topology.Topology{Ledgers: []topology.Ledger{{Name: "a", Replicas: 4}}}, options); err == nil || !strings.Contains(err.Error(), "randomness") {
		t.Errorf("exhausted randomness gives the error %v", err)
	}
}

func TestExtendGivesAValidRevision(t *testing.T) {
	network := buildPreset(t, topology.PresetDemo, newOptions(1))
	current := network.Registry
	extension, err := topology.Extend(current, []topology.Ledger{{Name: "new", Replicas: 5}}, []topology.Link{
		{Between: []string{"new", "alpha"}, Protocol: "committee"},
		{Between: []string{"new", "hub"}, Protocol: "committee", Signers: map[string]topology.Signers{"attestor": {Size: 2, Threshold: 2}}},
	}, newOptions(2))
	if err != nil {
		t.Fatal(err)
	}
	signed, err := current.SignRevision("extend", extension.Records, network.OperatorKeys)
	if err != nil {
		t.Fatal(err)
	}
	next, err := current.Apply(signed)
	if err != nil {
		t.Fatal(err)
	}
	if len(extension.ProcessKeys) != 5+2 {
		t.Errorf("%d new processes, expected 5 replicas and 2 attestors", len(extension.ProcessKeys))
	}
	if added := next.GetProfile(extension.Records.Links[0].ID); !added.Link.Pending || added.KeySets["attestor"].Name != "attestor-1" {
		t.Errorf("the first link is %+v, expected it to be pending with the existing committee", added.Link)
	}
	addresses := map[string]bool{}
	for _, process := range next.Records().Processes {
		if addresses[process.Address] || addresses[process.APIAddress] {
			t.Errorf("%+v reuses an address", process)
		}
		addresses[process.Address], addresses[process.APIAddress] = true, process.APIAddress != ""
	}
	if _, err := topology.Extend(current, []topology.Ledger{{Name: "hub", Replicas: 4}}, nil, newOptions(2)); err == nil {
		t.Error("a second ledger called hub is accepted")
	}
}

func FuzzBuild(f *testing.F) {
	f.Add(twoLedgers + "links: [{between: [a, b], protocol: optimistic, signers: {watcher: {size: 2, threshold: 1}}}]")
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := buildText(text); ir.GetCode(err) == ir.CodeInternal {
			t.Errorf("uncoded error: %v", err)
		}
	})
}
