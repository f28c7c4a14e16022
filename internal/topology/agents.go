package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// A network gets more agents as it grows, so that an agent's load stays bounded.
const (
	ledgersPerRelayer = 6
	// directionsPerGroup is the number of link directions per signer group.
	directionsPerGroup = 56
	// directionsPerWindowGroup applies to protocols with a window, which sign once per claim.
	directionsPerWindowGroup = 80
	// ledgerLoad is the cost of following one ledger, in link directions.
	ledgerLoad = 4
	// A hub has at least minHubLinks links, and hubLinkFactor times the mean.
	minHubLinks   = 16
	hubLinkFactor = 2
)

// signerPool identifies the signer groups that can replace each other.
type signerPool struct {
	role string
	Signers
}

type poolMember struct {
	pool   signerPool
	ledger ir.LedgerID
}

// agents is the builder's view of the relayers and signer groups.
type agents struct {
	relayers []string
	// groups lists key set names.
	groups map[signerPool][]string
	// assigned is the key set that signs for a ledger's outbound links.
	assigned map[poolMember]string
	// loads is by relayer or key set name.
	loads map[string]int
	// groupCounts and defaults are by role.
	groupCounts map[string]int
	defaults    map[string]Signers
}

func newAgents() agents {
	return agents{
		groups: map[signerPool][]string{}, assigned: map[poolMember]string{}, loads: map[string]int{},
		groupCounts: map[string]int{}, defaults: map[string]Signers{},
	}
}

// CountLinks returns the number of links of each ledger that has any.
func CountLinks(links []registry.Link) map[ir.LedgerID]int {
	counts := map[ir.LedgerID]int{}
	for _, link := range links {
		if !link.Removed {
			counts[link.Between[0]]++
			counts[link.Between[1]]++
		}
	}
	return counts
}

// FindHubs returns the set of ledgers that have far more links than the others.
func FindHubs(records *registry.Records) map[ir.LedgerID]bool {
	hubs := map[ir.LedgerID]bool{}
	for ledger, count := range CountLinks(records.Links) {
		if count >= minHubLinks && count*len(records.Ledgers) >= hubLinkFactor*2*len(records.Links) {
			hubs[ledger] = true
		}
	}
	return hubs
}

// loadAgents records the agents of a running network.
func (a *agents) loadAgents(current *registry.Registry) {
	for _, process := range current.Records().Processes {
		if process.Role == registry.RoleRelayer {
			a.relayers = append(a.relayers, process.Name)
		}
	}
	for _, keySet := range current.Records().KeySets {
		role := current.GetProcess(keySet.Members[0]).Role
		a.groupCounts[role]++
		if epoch := keySet.GetEpoch(keySet.Active); role != registry.RoleReplica && !epoch.Revoked {
			pool := signerPool{role: role, Signers: Signers{Size: len(keySet.Members), Threshold: epoch.Threshold}}
			a.groups[pool], a.defaults[role] = append(a.groups[pool], keySet.Name), cmp.Or(a.defaults[role], pool.Signers)
		}
	}
	for _, ledger := range current.Records().Ledgers {
		outbound := current.GetOutbound(ledger.ID)
		for _, primary := range ledger.GetPrimaryRelayers() {
			a.loads[primary] += ledgerLoad
		}
		for _, profile := range outbound {
			a.loads[profile.GetRelayers()[0]]++
			for role, keySet := range profile.KeySets {
				pool := signerPool{
					role:    role,
					Signers: Signers{Size: len(keySet.Members), Threshold: keySet.GetEpoch(keySet.Active).Threshold},
				}
				a.loads[keySet.Name]++
				if slices.Contains(a.groups[pool], keySet.Name) {
					a.assigned[poolMember{pool: pool, ledger: ledger.ID}] = keySet.Name
				}
			}
		}
	}
}

// chooseLeastLoaded returns the first of names with the least load, and adds load to it.
func chooseLeastLoaded(names []string, loads map[string]int, load int) string {
	name := slices.MinFunc(names, func(left, right string) int { return loads[left] - loads[right] })
	loads[name] += load
	return name
}

// sortByCount returns the keys of counts, highest count first.
func sortByCount(counts map[ir.LedgerID]int) []ir.LedgerID {
	return slices.SortedFunc(maps.Keys(counts), func(left, right ir.LedgerID) int {
		return cmp.Or(counts[right]-counts[left], cmp.Compare(left, right))
	})
}

func (b *builder) addRelayer() string {
	name := fmt.Sprint("relayer-", len(b.relayers)+1)
	b.addProcess(name, registry.RoleRelayer)
	b.relayers = append(b.relayers, name)
	return name
}

// assignRelayers gives each ledger of a new network a primary and a standby. A hub's primary serves nothing else.
func (b *builder) assignRelayers() {
	ledgers := b.added.Ledgers
	linkCounts := CountLinks(b.added.Links)
	hubs := FindHubs(&b.added)
	for range max(2, (len(ledgers)-len(hubs)+ledgersPerRelayer-1)/ledgersPerRelayer) {
		b.addRelayer()
	}
	shared := slices.Clone(b.relayers)
	standbyLoads := map[string]int{}
	loads := map[ir.LedgerID]int{}
	for _, ledger := range ledgers {
		loads[ledger.ID] = ledgerLoad + linkCounts[ledger.ID]
	}
	for _, id := range sortByCount(loads) {
		ledger := &ledgers[id-ledgers[0].ID]
		if hubs[id] || linkCounts[id] > registry.LinksPerRelayer {
			ledger.Relayers = []string{b.addRelayer(), chooseLeastLoaded(shared, standbyLoads, loads[id])}
			continue
		}
		// Standbys form a ring, so that few hosts suffice to keep every pair apart.
		primary := chooseLeastLoaded(shared, b.loads, loads[id])
		ledger.Relayers = slices.Compact([]string{primary, shared[(slices.Index(shared, primary)+1)%len(shared)]})
	}
}

// addRelayerShards gives each ledger whose links have outgrown its primary relayers more of them. It returns the
// changed records of the ledgers of current, which is nil for a new network.
func (b *builder) addRelayerShards(current *registry.Registry) (changed []registry.Ledger) {
	linkCounts := CountLinks(b.added.Links)
	addShards := func(ledger *registry.Ledger, linkCount int) (isChanged bool) {
		for len(ledger.GetPrimaryRelayers()) < registry.CountRelayerShards(linkCount) {
			index := len(ledger.GetPrimaryRelayers())
			ledger.Relayers, isChanged = slices.Insert(slices.Clone(ledger.Relayers), index, b.addRelayer()), true
		}
		return isChanged
	}
	for index := range b.added.Ledgers {
		addShards(&b.added.Ledgers[index], linkCounts[b.added.Ledgers[index].ID])
	}
	if current == nil {
		return nil
	}
	for _, ledger := range current.Records().Ledgers {
		// Before rules version 4, a leader or a relayer may be of a release that knows no shards.
		if count := linkCounts[ledger.ID]; count > 0 && ledger.HasRulesV4() &&
			addShards(&ledger, len(current.GetOutbound(ledger.ID))+count) {
			changed = append(changed, ledger)
		}
	}
	return changed
}

// getPools returns the pool of each role of the new link at index.
func (b *builder) getPools(topology *Topology, index int) (pools []signerPool) {
	for _, role := range b.options.Protocols[b.added.Links[index].Protocol].Roles() {
		pools = append(pools, signerPool{
			role: role.Name,
			Signers: cmp.Or(topology.Links[index].Signers[role.Name], topology.Signers[role.Name],
				b.defaults[role.Name], Signers{Size: role.DefaultSize, Threshold: role.DefaultThreshold}),
		})
	}
	return pools
}

// listCohorts divides the ledgers of linkCounts by their primary relayer, highest load first. A ledger of the
// running network is a cohort by itself.
func (b *builder) listCohorts(linkCounts map[ir.LedgerID]int) (cohorts [][]ir.LedgerID) {
	// A cohort's key is the ID of one of its ledgers.
	keysByRelayer, keys := map[string]ir.LedgerID{}, map[ir.LedgerID]ir.LedgerID{}
	for _, ledger := range b.added.Ledgers {
		keys[ledger.ID] = cmp.Or(keysByRelayer[ledger.Relayers[0]], ledger.ID)
		keysByRelayer[ledger.Relayers[0]] = keys[ledger.ID]
	}
	members, loads := map[ir.LedgerID][]ir.LedgerID{}, map[ir.LedgerID]int{}
	for _, ledger := range sortByCount(linkCounts) {
		key := cmp.Or(keys[ledger], ledger)
		members[key] = append(members[key], ledger)
		loads[key] += ledgerLoad + linkCounts[ledger]
	}
	for _, key := range sortByCount(loads) {
		cohorts = append(cohorts, members[key])
	}
	return cohorts
}

// assignSigners sets the key sets of the new links. Within a pool, all links out of the ledgers of one
// primary relayer share a group, so that a signer gets their checkpoints in one socket write.
func (b *builder) assignSigners(topology *Topology) {
	var pools []signerPool
	linkCounts := map[signerPool]map[ir.LedgerID]int{}
	directionCounts := map[signerPool]int{}
	capacities := map[signerPool]int{}
	for index, link := range b.added.Links {
		for _, pool := range b.getPools(topology, index) {
			if linkCounts[pool] == nil {
				pools = append(pools, pool)
				linkCounts[pool] = map[ir.LedgerID]int{}
				capacities[pool] = directionsPerGroup
				if link.ChallengeWindow > 0 {
					capacities[pool] = directionsPerWindowGroup
				}
			}
			linkCounts[pool][link.Between[0]]++
			linkCounts[pool][link.Between[1]]++
			directionCounts[pool] += 2
		}
	}
	for _, pool := range pools {
		cohorts := b.listCohorts(linkCounts[pool])
		groupCount := min(len(cohorts), (directionCounts[pool]+capacities[pool]-1)/capacities[pool])
		for len(b.groups[pool]) < groupCount {
			b.groupCounts[pool.role]++
			name := fmt.Sprint(pool.role, "-", b.groupCounts[pool.role])
			b.addKeySet(name, name+"-", pool.role, pool.Signers)
			b.groups[pool] = append(b.groups[pool], name)
		}
		for _, ledgers := range cohorts {
			group := chooseLeastLoaded(b.groups[pool], b.loads, 0)
			for _, ledger := range ledgers {
				if member := (poolMember{pool: pool, ledger: ledger}); b.assigned[member] == "" {
					b.assigned[member] = group
					b.loads[group] += ledgerLoad + linkCounts[pool][ledger]
				}
			}
		}
	}
	for index := range b.added.Links {
		link := &b.added.Links[index]
		for _, pool := range b.getPools(topology, index) {
			for direction, sender := range link.Between {
				if link.KeySets[direction] == nil {
					link.KeySets[direction] = map[string]string{}
				}
				link.KeySets[direction][pool.role] = b.assigned[poolMember{pool: pool, ledger: sender}]
			}
		}
	}
}

// FindHubProcesses returns the names of the hubs' replicas and primary relayers.
func FindHubProcesses(current *registry.Registry) map[string]bool {
	names := map[string]bool{}
	for id := range FindHubs(current.Records()) {
		for _, name := range slices.Concat(current.GetValidators(id).Members, current.GetLedger(id).GetPrimaryRelayers()) {
			names[name] = true
		}
	}
	return names
}
