package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/registry"
)

// ErrTooFewHosts ends the error for a process that no host may hold.
var ErrTooFewHosts = errors.New("add hosts")

// QuorumGroup is a set of processes that stops if more than Tolerance of them are down.
type QuorumGroup struct {
	Name      string
	Members   []string
	Tolerance int
}

// NewQuorumGroup returns the group of keySet in the epoch with the given number.
func NewQuorumGroup(keySet *registry.KeySet, epoch uint32) QuorumGroup {
	tolerance := len(keySet.Members) - keySet.GetEpoch(epoch).Threshold
	return QuorumGroup{Name: keySet.Name, Members: keySet.Members, Tolerance: tolerance}
}

// ListQuorumGroups returns the key sets and the relayers of each shard of each ledger's links.
func ListQuorumGroups(records *registry.Records) (groups []QuorumGroup) {
	for _, keySet := range records.KeySets {
		groups = append(groups, NewQuorumGroup(&keySet, keySet.Active))
	}
	for _, ledger := range records.Ledgers {
		if ledger.Phase == registry.PhaseRetired {
			continue // No relayer serves it.
		}
		for shard := range ledger.GetPrimaryRelayers() {
			members := ledger.GetShardRelayers(shard)
			groups = append(groups, QuorumGroup{Name: "the relayers of " + ledger.Name, Members: members, Tolerance: len(members) - 1})
		}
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

// chooseHosts adds one of hosts to chosen for each process of records that has none there. It takes the
// processes in order of decreasing load, so that the hubs get the largest machines.
func chooseHosts(records *registry.Records, hosts []Host, chosen map[string]*Host) error {
	loads, hubs := estimateLoads(records), newHubHosts(records)
	reserveSuccessorHosts(records, loads, len(hosts))
	hostLoads := map[*Host]float64{}
	groups := map[string][]*placementGroup{}
	for _, group := range ListQuorumGroups(records) {
		placed := &placementGroup{QuorumGroup: group, hostCounts: map[*Host]int{}, siteCounts: map[string]int{}}
		for _, member := range group.Members {
			groups[member] = append(groups[member], placed)
		}
	}
	assignHost := func(name string, host *Host) {
		chosen[name] = host
		hostLoads[host] += loads[name]
		hubs.addProcess(name, host)
		for _, group := range groups[name] {
			group.hostCounts[host]++
			group.siteCounts[host.Site]++
		}
	}
	var unplaced []string
	for _, process := range records.Processes {
		if host := chosen[process.Name]; host != nil {
			assignHost(process.Name, host)
		} else {
			unplaced = append(unplaced, process.Name)
		}
	}
	slices.SortStableFunc(unplaced, func(left, right string) int { return cmp.Compare(loads[right], loads[left]) })
	for _, name := range unplaced {
		host, err := chooseHost(name, loads[name], groups[name], hosts, hostLoads, hubs)
		if err != nil {
			return err
		}
		assignHost(name, host)
	}
	return nil
}

// placeProcesses sets the host and addresses of every process.
func placeProcesses(records *registry.Records, hosts []Host, basePort int) error {
	chosen := map[string]*Host{}
	if len(hosts) > 0 {
		if err := chooseHosts(records, hosts, chosen); err != nil {
			return err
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
	name string, load float64, groups []*placementGroup, hosts []Host, hostLoads map[*Host]float64, hubs hubHosts,
) (*Host, error) {
	var best candidate
	var fullGroup *placementGroup
	for index := range hosts {
		host := &hosts[index]
		current := candidate{host: host, loadPerCore: (hostLoads[host] + load) / float64(max(1, host.Cores))}
		for _, group := range groups {
			if group.hostCounts[host] >= max(1, group.Tolerance) {
				fullGroup, current.host = group, nil
			}
			current.siteExcess += max(0, group.siteCounts[host.Site]+1-group.Tolerance)
			current.neighborCount += group.hostCounts[host]
			if hubs.canStopGroup(group, host) {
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
		return nil, fmt.Errorf("%w; %w", newArgumentError("cannot place %s on %d hosts: one host may hold at most %d "+
			"of the %d members of %s, or its failure stops the group",
			name, len(hosts), max(1, fullGroup.Tolerance), len(fullGroup.Members), fullGroup.Name), ErrTooFewHosts)
	}
	return best.host, nil
}
