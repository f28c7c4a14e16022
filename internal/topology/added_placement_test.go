package topology_test

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
)

func TestAddedLedgersKeepThePlacementRules(t *testing.T) {
	options := newOptions(1)
	options.Hosts = newHosts(9, 9)
	sites := map[string]string{}
	for index := range options.Hosts {
		host := &options.Hosts[index]
		host.Site = fmt.Sprint(max(index, 5))
		sites[host.Name] = host.Site
	}
	network := buildPreset(t, topology.PresetFallowmere, options)
	current, isHubProcess := network.Registry, topology.FindHubProcesses(network.Registry)
	for index := range 12 {
		ledgers := []topology.Ledger{{Name: fmt.Sprint("new", index), Replicas: 4 + index%4}}
		extension, err := topology.Extend(current, ledgers, nil, options)
		if err != nil {
			t.Fatal(err)
		}
		signed, err := current.SignRevision("extend", extension.Records, network.OperatorKeys)
		if err == nil {
			current, err = current.Apply(signed)
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, group := range topology.ListQuorumGroups(&extension.Records) {
			siteCounts := map[string]int{}
			for _, member := range group.Members {
				site := sites[current.GetProcess(member).Host]
				if siteCounts[site]++; siteCounts[site] > group.Tolerance {
					t.Errorf("%s tolerates %d failures and has the sites %v", group.Name, group.Tolerance, siteCounts)
				}
				if isHubProcess[member] {
					t.Errorf("%s include %s, the primary of a hub", group.Name, member)
				}
			}
		}
	}
}
