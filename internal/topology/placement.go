package topology

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// QuorumGroup is a set of processes that stops if more than Tolerance of them are down.
type QuorumGroup struct {
	Name      string
	Members   []string
	Tolerance int
}

// ListQuorumGroups returns the key sets and each ledger's relayers.
func ListQuorumGroups(records *registry.Records) (groups []QuorumGroup) {
	for _, keySet := range records.KeySets {
		groups = append(groups, QuorumGroup{
			Name:      keySet.Name,
			Members:   keySet.Members,
			Tolerance: len(keySet.Members) - keySet.GetEpoch(keySet.Active).Threshold,
		})
	}
	for _, ledger := range records.Ledgers {
		groups = append(groups, QuorumGroup{
			Name:      "the relayers of " + ledger.Name,
			Members:   ledger.Relayers,
			Tolerance: len(ledger.Relayers) - 1,
		})
	}
	return groups
}

// placementGroup counts a group's placed members.
type placementGroup struct {
	QuorumGroup
	hostCounts map[*Host]int
	siteCounts map[string]int
}

// candidate is the cost of putting a process on a host. Fields are in order of importance.
type candidate struct {
	host *Host
	// siteExcess is the number of the process's groups that a failure of the site would then stop.
	siteExcess int
	// neighborCount is the number of members of the process's groups on the host.
	neighborCount int
	// hubExcess is the number of the process's groups that the failure of two hub leaders' hosts could then stop.
	hubExcess   int
	loadPerCore float64
}

// hostState is what has been placed on a host.
type hostState struct {
	load float64
	hubs []ir.LedgerID
}

// mayLeadDifferentHubs reports whether the two hosts can have the leaders of two hubs.
func mayLeadDifferentHubs(left, right hostState) bool {
	return len(left.hubs) > 0 && len(right.hubs) > 0 &&
		(len(left.hubs) > 1 || len(right.hubs) > 1 || left.hubs[0] != right.hubs[0])
}

func (g *placementGroup) isStoppedWithHubLeaders(added *Host, states map[*Host]hostState) bool {
	for other, count := range g.hostCounts {
		if other != added && count+g.hostCounts[added] >= g.Tolerance &&
			mayLeadDifferentHubs(states[added], states[other]) {
			return true
		}
	}
	return false
}

func mapReplicasToHubs(records *registry.Records) map[string]ir.LedgerID {
	hubs, byKeySet, byReplica := FindHubs(records), map[string]ir.LedgerID{}, map[string]ir.LedgerID{}
	for _, ledger := range records.Ledgers {
		byKeySet[ledger.Validators] = ledger.ID
	}
	for _, keySet := range records.KeySets {
		if id := byKeySet[keySet.Name]; hubs[id] {
			for _, member := range keySet.Members {
				byReplica[member] = id
			}
		}
	}
	return byReplica
}

// placeProcesses sets the host and addresses of every process. It takes the hubs' replicas and then the other
// processes, each in order of decreasing load, so that the hubs get the largest machines.
func placeProcesses(records *registry.Records, hosts []Host, loads map[string]float64, basePort int) error {
	chosen := map[string]*Host{}
	if len(hosts) > 0 {
		states, hubs := map[*Host]hostState{}, mapReplicasToHubs(records)
		groups := map[string][]*placementGroup{}
		for _, group := range ListQuorumGroups(records) {
			placed := &placementGroup{QuorumGroup: group, hostCounts: map[*Host]int{}, siteCounts: map[string]int{}}
			for _, member := range group.Members {
				groups[member] = append(groups[member], placed)
			}
		}
		for _, process := range slices.SortedStableFunc(slices.Values(records.Processes), func(left, right registry.Process) int {
			return cmp.Or(cmp.Compare(min(hubs[right.Name], 1), min(hubs[left.Name], 1)),
				cmp.Compare(loads[right.Name], loads[left.Name]))
		}) {
			host, err := chooseHost(process.Name, loads[process.Name], groups[process.Name], hosts, states)
			if err != nil {
				return err
			}
			chosen[process.Name] = host
			state := states[host]
			if state.load += loads[process.Name]; hubs[process.Name] != 0 {
				state.hubs = append(state.hubs, hubs[process.Name])
			}
			states[host] = state
			for _, group := range groups[process.Name] {
				group.hostCounts[host]++
				group.siteCounts[host.Site]++
			}
		}
	}
	ports := portAllocator{basePort: basePort, nextPorts: map[string]int{}}
	local := &Host{Name: LocalHost, Address: loopbackAddress}
	for index := range records.Processes {
		process := &records.Processes[index]
		if err := ports.assignAddresses(process, cmp.Or(chosen[process.Name], local)); err != nil {
			return err
		}
	}
	return nil
}

// chooseHost returns the best host whose failure stops none of groups. A group that tolerates no
// failure gets one member per host.
func chooseHost(
	name string, load float64, groups []*placementGroup, hosts []Host, states map[*Host]hostState,
) (*Host, error) {
	var best candidate
	var fullGroup *placementGroup
	for index := range hosts {
		host := &hosts[index]
		current := candidate{host: host, loadPerCore: (states[host].load + load) / float64(max(1, host.Cores))}
		for _, group := range groups {
			if group.hostCounts[host] >= max(1, group.Tolerance) {
				fullGroup, current.host = group, nil
			}
			current.siteExcess += max(0, group.siteCounts[host.Site]+1-group.Tolerance)
			current.neighborCount += group.hostCounts[host]
			if group.isStoppedWithHubLeaders(host, states) {
				current.hubExcess++
			}
		}
		if current.host != nil && (best.host == nil || cmp.Or(current.siteExcess-best.siteExcess,
			current.neighborCount-best.neighborCount, current.hubExcess-best.hubExcess,
			cmp.Compare(current.loadPerCore, best.loadPerCore)) < 0) {
			best = current
		}
	}
	if best.host == nil {
		return nil, newArgumentError("cannot place %s on %d hosts: one host may hold at most %d "+
			"of the %d members of %s, or its failure stops the group; add hosts",
			name, len(hosts), max(1, fullGroup.Tolerance), len(fullGroup.Members), fullGroup.Name)
	}
	return best.host, nil
}
