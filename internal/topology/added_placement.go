package topology

import (
	"cmp"
	"net"
	"slices"
	"strconv"

	"github.com/fallowmere/hopgate/registry"
)

// placeAddedProcesses sets the host and addresses of each process of added, by the rules of placeProcesses.
func placeAddedProcesses(existing, added *registry.Records, options Options) error {
	ports := portAllocator{basePort: maxPort, nextPorts: map[string]int{}, isUsed: map[string]bool{}}
	hosts := slices.Clone(options.Hosts)
	findHost := func(name string) int {
		return slices.IndexFunc(hosts, func(host Host) bool { return host.Name == name })
	}
	for _, process := range existing.Processes {
		if findHost(process.Host) < 0 {
			hosts = append(hosts, Host{Name: process.Host})
		}
		for _, address := range []string{process.Address, cmp.Or(process.APIAddress, process.Address)} {
			hostAddress, portText, _ := net.SplitHostPort(address)
			port, err := strconv.Atoi(portText)
			if err != nil {
				return newArgumentError("process %s has the address %q, expected host:port", process.Name, address)
			}
			hosts[findHost(process.Host)].Address = hostAddress
			ports.nextPorts[hostAddress] = max(ports.nextPorts[hostAddress], port+1)
			ports.basePort, ports.isUsed[address] = min(ports.basePort, port), true
		}
	}
	// The members on an unavailable host still count for its site.
	available := slices.DeleteFunc(slices.Clone(hosts), func(host Host) bool { return options.Unavailable[host.Name] })
	if len(available) == 0 && len(added.Processes) > 0 {
		return newArgumentError("no host is available for %s", added.Processes[0].Name)
	}
	hostsByName, chosen := map[string]*Host{}, map[string]*Host{}
	for _, list := range [][]Host{hosts, available} {
		for index := range list {
			hostsByName[list[index].Name] = &list[index]
		}
	}
	for _, process := range existing.Processes {
		chosen[process.Name] = hostsByName[process.Host]
	}
	if hostsByName[LocalHost] == nil {
		unchanged := slices.DeleteFunc(slices.Clone(existing.Ledgers), func(ledger registry.Ledger) bool {
			return slices.ContainsFunc(added.Ledgers, func(changed registry.Ledger) bool { return changed.ID == ledger.ID })
		})
		if err := chooseHosts(&registry.Records{
			Ledgers:   slices.Concat(unchanged, added.Ledgers),
			Links:     slices.Concat(existing.Links, added.Links),
			KeySets:   slices.Concat(existing.KeySets, added.KeySets),
			Processes: slices.Concat(existing.Processes, added.Processes),
		}, available, chosen); err != nil {
			return err
		}
	}
	for index := range added.Processes {
		process := &added.Processes[index]
		if err := ports.assignAddresses(process, cmp.Or(hostsByName[LocalHost], chosen[process.Name])); err != nil {
			return err
		}
	}
	return nil
}

// assignExistingRelayers gives each new ledger two of current's relayers. In order of importance, they are on
// different hosts, on available hosts, no hub's primary, and in different sites.
func (b *builder) assignExistingRelayers(current *registry.Registry) {
	isHubProcess, linkCounts := FindHubProcesses(current), CountLinks(b.added.Links)
	getHost := func(name string) string { return current.GetProcess(name).Host }
	selectPreferred := func(names []string) []string {
		names = excludeIfPossible(names, func(name string) bool { return b.options.Unavailable[getHost(name)] })
		return excludeIfPossible(names, func(name string) bool { return isHubProcess[name] })
	}
	for index := range b.added.Ledgers {
		ledger := &b.added.Ledgers[index]
		primary := chooseLeastLoaded(selectPreferred(b.relayers), b.loads, ledgerLoad+linkCounts[ledger.ID])
		position := slices.Index(b.relayers, primary)
		standbys := slices.Concat(b.relayers[position+1:], b.relayers[:position])
		sharesHost := func(name string) bool { return getHost(name) == getHost(primary) }
		standbys = selectPreferred(excludeIfPossible(standbys, sharesHost))
		standbys = excludeIfPossible(standbys, func(name string) bool {
			return b.getSite(getHost(name)) == b.getSite(getHost(primary))
		})
		ledger.Relayers = append([]string{primary}, standbys[:min(1, len(standbys))]...)
	}
}

func (b *builder) getSite(hostName string) string {
	for _, host := range b.options.Hosts {
		if host.Name == hostName {
			return host.Site
		}
	}
	return ""
}

// excludeIfPossible returns names without the excluded ones, or all of them if none would remain.
func excludeIfPossible(names []string, isExcluded func(name string) bool) []string {
	if remaining := slices.DeleteFunc(slices.Clone(names), isExcluded); len(remaining) > 0 {
		return remaining
	}
	return names
}
