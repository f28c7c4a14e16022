package topology_test

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/registry"
)

func newHosts(count, siteCount int) (hosts []topology.Host) {
	for index := range count {
		name := fmt.Sprint("node", index)
		hosts = append(hosts, topology.Host{Name: name, Address: name, Cores: 2, Site: fmt.Sprint(index % siteCount)})
	}
	return hosts
}

func TestNoHostOrSiteStopsAGroup(t *testing.T) {
	for _, shape := range []struct{ hostCount, siteCount int }{{4, 4}, {16, 4}, {64, 8}, {1000, 5}} {
		options := newOptions(1)
		options.Hosts = newHosts(shape.hostCount, shape.siteCount)
		current, sites := buildPreset(t, topology.PresetFallowmere, options).Registry, map[string]string{}
		for _, host := range options.Hosts {
			sites[host.Name] = host.Site
		}
		for _, group := range topology.ListQuorumGroups(current.Records()) {
			// A host is inside a site, so the bound on sites covers hosts.
			siteCounts := map[string]int{}
			for _, member := range group.Members {
				siteCounts[sites[current.GetProcess(member).Host]]++
			}
			if slices.Max(slices.Collect(maps.Values(siteCounts))) > group.Tolerance {
				t.Errorf("%+v: %s tolerates %d failures and has the sites %v", shape, group.Name, group.Tolerance, siteCounts)
			}
		}
	}
}

func TestLossOfTwoHubLeadersHostsStopsNoGroup(t *testing.T) {
	for _, hostCount := range []int{16, 32, 64} {
		options := newOptions(1)
		options.Hosts = newHosts(hostCount, 1)
		current := buildPreset(t, topology.PresetFallowmere, options).Registry
		getHost := func(name string) string { return current.GetProcess(name).Host }
		getReplicas := func(hub string) []string { return current.GetValidators(current.GetLedgerByName(hub).ID).Members }
		for _, group := range topology.ListQuorumGroups(current.Records()) {
			hostCounts := map[string]int{}
			for _, member := range group.Members {
				hostCounts[getHost(member)]++
			}
			for _, left := range getReplicas("hub-a") {
				for _, right := range getReplicas("hub-b") {
					if getHost(left) != getHost(right) && hostCounts[getHost(left)]+hostCounts[getHost(right)] > group.Tolerance {
						t.Fatalf("on %d hosts, the loss of those of %s and %s stops %s", hostCount, left, right, group.Name)
					}
				}
			}
		}
	}
}

func TestHubsGetTheLargeHosts(t *testing.T) {
	options := newOptions(1)
	options.Hosts = newHosts(64, 1)
	large := map[string]bool{}
	for index := 50; index < 64; index++ {
		options.Hosts[index].Cores, large[options.Hosts[index].Name] = 8, true
	}
	current := buildPreset(t, topology.PresetFallowmere, options).Registry
	for hub := range topology.FindHubs(current.Records()) {
		for _, member := range current.GetValidators(hub).Members {
			delete(large, current.GetProcess(member).Host)
		}
	}
	if len(large) > 0 {
		t.Errorf("the large hosts %v have no hub replica", large)
	}
}

// buildOnOneCoreHosts returns the registry of description on hostCount hosts, and the processes of each host.
func buildOnOneCoreHosts(t *testing.T, description *topology.Topology, hostCount int) (*registry.Registry, map[string][]string) {
	options := newOptions(1)
	options.Hosts = newHosts(hostCount, 1)
	for index := range options.Hosts {
		options.Hosts[index].Cores = 1
	}
	network, err := topology.Build(description, options)
	if err != nil {
		t.Fatal(err)
	}
	processes := map[string][]string{}
	for _, process := range network.Registry.Records().Processes {
		processes[process.Host] = append(processes[process.Host], process.Name)
	}
	return network.Registry, processes
}

func TestRelayersShareNoSmallHostWithALeader(t *testing.T) {
	description, err := topology.GetPreset(topology.PresetFallowmere)
	if err != nil {
		t.Fatal(err)
	}
	current, processes := buildOnOneCoreHosts(t, description, 64)
	for _, ledger := range current.Records().Ledgers {
		leader := current.GetValidators(ledger.ID).Members[0]
		for _, name := range processes[current.GetProcess(leader).Host] {
			if current.GetProcess(name).Role == registry.RoleRelayer {
				t.Errorf("%s and %s share a host", leader, name)
			}
		}
	}
}

func TestHubLeaderWithItsOwnHostHasTwoSuchSuccessors(t *testing.T) {
	description, err := topology.GetPreset(topology.PresetFallowmere)
	if err != nil {
		t.Fatal(err)
	}
	current, processes := buildOnOneCoreHosts(t, description, 64)
	for _, hub := range []string{"hub-a", "hub-b"} {
		for _, name := range current.GetValidators(current.GetLedgerByName(hub).ID).Members[:3] {
			if shared := processes[current.GetProcess(name).Host]; len(shared) > 1 {
				t.Errorf("%v share a host", shared)
			}
		}
	}
}

func TestProcessesOfHubsGetOwnHostsIfThereAreEnough(t *testing.T) {
	description, _, err := topology.Generate(topology.GenerateOptions{LedgerCount: 163, HubCount: 4, Seed: 7})
	if err != nil {
		t.Fatal(err)
	}
	current, processes := buildOnOneCoreHosts(t, description, 160)
	for index := range 4 {
		hub := current.GetLedgerByName(fmt.Sprint("hub-0", index))
		for _, name := range slices.Concat(current.GetValidators(hub.ID).Members, hub.GetPrimaryRelayers()) {
			if shared := processes[current.GetProcess(name).Host]; len(shared) > 1 {
				t.Errorf("%v share a host", shared)
			}
		}
	}
}

func TestImpossiblePlacementIsRefused(t *testing.T) {
	description, err := topology.GetPreset(topology.PresetDemo)
	if err != nil {
		t.Fatal(err)
	}
	for expected, change := range map[string]func(*topology.Options){
		"at most 1 of the 4 members": func(options *topology.Options) { options.Hosts = newHosts(3, 1) },
		"do not fit in 1 to 16383":   func(options *topology.Options) { options.Hosts, options.BasePort = newHosts(4, 1), 16380 },
		"do not fit in 1 to 65535":   func(options *topology.Options) { options.BasePort = 65530 },
	} {
		options := newOptions(1)
		change(&options)
		if _, err := topology.Build(description, options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestParseHosts(t *testing.T) {
	hosts, err := topology.ParseHosts([]byte("\ufeffhosts:\r\n- {name: a}\r\n\r\n- {name: b, address: '::1', cores: 8, site: east}\r\n"))
	if expected := []topology.Host{{Name: "a", Address: "a", Cores: 1}, {Name: "b", Address: "::1", Cores: 8, Site: "east"}}; err != nil || !slices.Equal(hosts, expected) {
		t.Errorf("hosts are %v (error %v), expected %v", hosts, err, expected)
	}
	for text, expected := range map[string]string{
		"":                                   "empty",
		"hosts: []":                          "no hosts",
		"hosts:\n- {name: a}\n- {name: a}":   "line 3",
		"hosts:\n- {name: a, cpus: 2}":       `line 2: unknown key "cpus"`,
		"hosts:\n- {name: a, cores: -1}":     "cores is -1",
		"hosts:\n- {name: a, address: a:80}": "without a port",
	} {
		if _, err := topology.ParseHosts([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected %q", text, err, expected)
		}
	}
}

func TestGeneratedFlowsHaveRoutes(t *testing.T) {
	for _, options := range []topology.GenerateOptions{
		{LedgerCount: 2, HubCount: 1}, {LedgerCount: 3, HubCount: 3}, {LedgerCount: 9, HubCount: 1, Skew: 2}, {LedgerCount: 70, HubCount: 5, Seed: 7, Skew: 1},
	} {
		description, flows, err := topology.Generate(options)
		if err != nil {
			t.Fatal(err)
		}
		if again, againFlows, _ := topology.Generate(options); !reflect.DeepEqual(again, description) || !slices.Equal(againFlows, flows) {
			t.Errorf("%+v is not reproducible", options)
		}
		network, err := topology.Build(description, newOptions(1))
		if err != nil {
			t.Fatal(err)
		}
		total := 0.0
		for _, flow := range flows {
			findRoute(t, network.Registry, flow.Source, flow.Destination)
			total += flow.Weight
		}
		if math.Abs(total-1) > 1e-9 || len(description.Ledgers) != options.LedgerCount {
			t.Errorf("%+v gives %d ledgers and a total weight of %v", options, len(description.Ledgers), total)
		}
	}
}

func TestAgentLoadIsBoundedInALargeNetwork(t *testing.T) {
	description, _, err := topology.Generate(topology.GenerateOptions{LedgerCount: 600, HubCount: 20, Seed: 3})
	if err != nil {
		t.Fatal(err)
	}
	network, err := topology.Build(description, newOptions(1))
	if err != nil {
		t.Fatal(err)
	}
	served, linkCounts := map[string]map[string]bool{}, map[[2]string]int{}
	for _, ledger := range network.Manifest.Ledgers {
		agents := slices.Clone(ledger.Relayers)
		for _, profile := range network.Registry.GetOutbound(ledger.ID) {
			key := [2]string{ledger.Name, profile.GetRelayers()[0]}
			if linkCounts[key]++; linkCounts[key] > registry.LinksPerRelayer {
				t.Fatalf("%s is the primary of over %d links of %s", key[1], registry.LinksPerRelayer, ledger.Name)
			}
			for _, keySet := range profile.KeySets {
				agents = append(agents, keySet.Name)
			}
		}
		for _, agent := range agents {
			if served[agent] == nil {
				served[agent] = map[string]bool{}
			}
			served[agent][ledger.Name] = true
		}
	}
	for agent, ledgers := range served {
		if len(ledgers) > 40 {
			t.Errorf("%s serves %d ledgers, expected at most 40", agent, len(ledgers))
		}
	}
}
