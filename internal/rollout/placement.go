package rollout

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// buildExtension is topology.Extend for the hosts that are available.
func (o *Operator) buildExtension(
	ctx context.Context, ledgers []topology.Ledger, links []topology.Link,
) (extension *topology.Extension, err error) {
	options := topology.Options{Protocols: o.Protocols, Random: rand.Reader}
	if len(listRemoteHosts(o.current.Records().Processes)) > 0 {
		if options.Hosts, err = o.loadHosts(); err != nil {
			return nil, fmt.Errorf("%s: %w", o.Directory.GetHostsPath(), err)
		}
		// A host without processes is only an alias if exactly one other has processes at its address.
		options.Hosts = slices.DeleteFunc(options.Hosts, func(host topology.Host) bool {
			return !hasProcesses(o.current, host.Name) && len(listHostsAt(o.current, host.Address)) == 1
		})
		if options.Unavailable, err = o.findSilentHosts(ctx); err != nil {
			return nil, err
		}
	}
	silent := slices.DeleteFunc(slices.Sorted(maps.Keys(options.Unavailable)), func(name string) bool {
		isListed := slices.ContainsFunc(options.Hosts, func(host topology.Host) bool { return host.Name == name })
		return !isListed && !hasProcesses(o.current, name) // It was replaced.
	})
	if len(silent) > 0 {
		o.Logf("No process answers on %s, so new processes go to the other hosts.", strings.Join(silent, ", "))
	}
	extension, err = topology.Extend(o.current, ledgers, links, options)
	if errors.Is(err, topology.ErrTooFewHosts) {
		err = fmt.Errorf("%w to %s", err, o.Directory.GetHostsPath())
	}
	return extension, err
}

// loadHosts returns no hosts for a directory without a hosts file.
func (o *Operator) loadHosts() ([]topology.Host, error) {
	encoded, err := os.ReadFile(o.Directory.GetHostsPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	hosts, err := topology.ParseHosts(encoded)
	processes := o.current.Genesis().Records().Processes
	for _, host := range hosts {
		isLoopback := netdir.IsLoopback(net.JoinHostPort(host.Address, "1"))
		hasSameScope := func(process registry.Process) bool { return netdir.IsLoopback(process.Address) == isLoopback }
		if err == nil && !slices.ContainsFunc(processes, hasSameScope) {
			err = ir.Errorf(ir.CodeInvalidArgument,
				"only one of %s, the address of host %s, and %s is a loopback address",
				host.Address, host.Name, processes[0].Address)
		}
	}
	return hosts, err
}

// listFormerHosts returns the set of the hosts that have had a process.
func listFormerHosts(current *registry.Registry) map[string]bool {
	records := slices.Clone(current.Genesis().Records().Processes)
	for _, revision := range current.ListDecodedRevisions() {
		records = append(records, revision.Processes...)
	}
	hosts := map[string]bool{}
	for _, process := range records {
		hosts[process.Host] = true
	}
	return hosts
}

// findSilentHosts returns the set of the hosts that have had a process, and on which none listens now.
func (o *Operator) findSilentHosts(ctx context.Context) (map[string]bool, error) {
	isSilent := listFormerHosts(o.current)
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, process := range o.current.Records().Processes {
		group.Go(func() {
			if o.Ledgers.CheckListening(ctx, &process) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				delete(isSilent, process.Host)
			}
		})
	}
	group.Wait()
	return isSilent, ctx.Err()
}

// listHostsAt returns the names of the hosts that have a process at address.
func listHostsAt(current *registry.Registry, address string) (names []string) {
	for _, process := range current.GetAllRecords().Processes {
		if netdir.GetHost(process.Address) == address && !slices.Contains(names, process.Host) {
			names = append(names, process.Host)
		}
	}
	return names
}

func hasProcesses(current *registry.Registry, host string) bool {
	return slices.ContainsFunc(current.GetAllRecords().Processes, func(p registry.Process) bool { return p.Host == host })
}

// resolveTarget takes the default address of a host without processes from the hosts file. It fails if
// the address is that of another host, because placement identifies a machine by its host name. An
// address on which several hosts have processes is exempt.
func (o *Operator) resolveTarget(replica *registry.Process, target Target) (Target, error) {
	hosts, err := o.loadHosts()
	if err != nil {
		return target, fmt.Errorf("%s: %w", o.Directory.GetHostsPath(), err)
	}
	// The registry's address of a host takes precedence.
	hosts = slices.DeleteFunc(hosts, func(host topology.Host) bool { return hasProcesses(o.current, host.Name) })
	target.Host = cmp.Or(target.Host, replica.Host)
	for _, host := range hosts {
		if host.Name == target.Host {
			target.Address = cmp.Or(target.Address, host.Address)
		}
	}
	if !hasProcesses(o.current, target.Host) {
		target.Address = cmp.Or(target.Address, target.Host) // The default of moveProcess.
	}
	owners := listHostsAt(o.current, target.Address)
	if len(owners) > 1 || slices.Contains(owners, target.vacatedHost) || target.AllowsSharedHost {
		return target, nil
	}
	if len(owners) == 0 {
		for _, host := range hosts {
			if host.Address == target.Address && host.Name != target.vacatedHost {
				owners = append(owners, host.Name)
			}
		}
	}
	if len(owners) > 0 && !slices.Contains(owners, target.Host) {
		remedy := "pass --host " + owners[0]
		if target.vacatedHost != "" {
			remedy = "name that host as the new one, or correct --address"
		}
		return target, ir.Errorf(ir.CodeInvalidArgument, "address %s belongs to host %s, not to %s; %s",
			target.Address, owners[0], target.Host, remedy)
	}
	return target, nil
}

// checkMove fails if moved, a member of validators, would join so many members on its new host that the
// host's failure stops them.
func checkMove(current *registry.Registry, validators *registry.KeySet, moved *registry.Process) error {
	group, memberCount := topology.NewQuorumGroup(validators, validators.Active), 1
	for _, member := range group.Members {
		if current.GetProcess(member).Host == moved.Host {
			memberCount++
		}
	}
	if current.GetProcess(moved.Name).Host == moved.Host || memberCount <= max(1, group.Tolerance) {
		return nil
	}
	return ir.Errorf(ir.CodeInvalidArgument, "host %s would hold %d of the %d members of %s, so its failure would "+
		"stop the ledger; choose another host, or pass --allow-shared-host",
		moved.Host, memberCount, len(group.Members), group.Name)
}

// checkThreshold fails if the newest epoch of keySet raises its threshold so far that one host can stop it.
func checkThreshold(current *registry.Registry, keySet *registry.KeySet) error {
	threshold := keySet.Epochs[len(keySet.Epochs)-1].Threshold
	host, members := netdir.FindSharedHost(current, keySet, threshold)
	if first := current.GetProcess(keySet.Members[0]); host == "" && threshold == len(keySet.Members) && !isLocal(first) {
		host, members = first.Host, keySet.Members[:1] // Every member's host can stop it.
	}
	if host == "" || threshold <= keySet.GetEpoch(keySet.Active).Threshold {
		return nil
	}
	return ir.Errorf(ir.CodeInvalidArgument, "host %s holds %d of the %d members of %s, so its failure would stop "+
		"the group with a threshold above %d", host, len(members), len(keySet.Members), keySet.Name,
		len(keySet.Members)-len(members))
}
