package rollout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/internal/atomicfile"
	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// recoveryTimeout bounds the wait for the ledgers that recover without a lost host.
const recoveryTimeout = 2 * time.Minute

// HostReplacement moves every process of the host called Old to New.
type HostReplacement struct {
	Old string
	// New has a name. Its other fields default to its entry in the hosts file, and the site and cores then to Old's.
	New topology.Host
	// AlsoLost names further hosts that are permanently lost, for which no ledger may wait.
	AlsoLost []string
	// IsForced moves the processes although some of their ledgers cannot serve without them.
	IsForced bool
}

// ReplaceHost is Open followed by the replacement. That first lets the ledgers that wait for the old host recover,
// because the sequencer may be among them. The registry shows what is left to do, so a repeated call continues an
// interrupted one. The Operator is nil after a dry run, and otherwise the caller closes it.
func ReplaceHost(ctx context.Context, config Config, replacement HostReplacement) (*Operator, error) {
	o, err := lockDirectory(ctx, config)
	if err != nil {
		return nil, err
	}
	if err = o.prepareHostReplacement(ctx, replacement); err == nil && !o.IsDryRun {
		if err = o.open(ctx); err == nil {
			err = o.moveHost(ctx, replacement)
		}
	}
	if err != nil || o.IsDryRun {
		return nil, errors.Join(err, o.Close())
	}
	return o, nil
}

// prepareHostReplacement runs every check, and then recovers the waiting ledgers.
func (o *Operator) prepareHostReplacement(ctx context.Context, replacement HostReplacement) (err error) {
	if o.current, err = deploy.LoadNewestRegistry(ctx, o.Directory); err != nil {
		return err
	}
	if err := errors.Join(o.connectLedgers(), checkOperatorKeys(o.Directory, o.current)); err != nil {
		return err
	}
	if _, err := o.Directory.LoadAuthority(); err != nil {
		return err
	}
	moved, err := o.planMoves(&replacement)
	if err != nil {
		return err
	}
	loss, err := deploy.InspectHostLoss(ctx, o.credentials, o.current, append(slices.Clip(replacement.AlsoLost), replacement.Old))
	if err != nil {
		return err
	}
	if blockers := errors.Join(loss.Blockers...); blockers != nil && !replacement.IsForced {
		return fmt.Errorf("%w\nNothing has changed. Start %s again if you can. --force replaces it nevertheless; those ledgers "+
			"then recover with the new host, or need a restore", blockers, replacement.Old)
	} else if blockers != nil {
		o.Logf("Warning: %v.", blockers)
	}
	if len(moved) > 0 {
		o.Logf("%d processes of %s move to %s at %s, with new keys.", len(moved), replacement.Old, replacement.New.Name, replacement.New.Address)
	}
	if len(loss.WaitingLedgers) > 0 {
		o.Logf("%d ledgers wait for lost replicas, and their other disks have every final block: %s.",
			len(loss.WaitingLedgers), strings.Join(loss.WaitingLedgers, ", "))
	}
	if o.IsDryRun || len(loss.WaitingLedgers) == 0 {
		return o.checkUnfinishedRotations(moved)
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	err = loss.RecoverLedgers(ctx, func(servingCount int) {
		o.Logf("%d of those %d ledgers serve.", servingCount, len(loss.WaitingLedgers))
	})
	if err != nil && replacement.IsForced {
		o.Logf("Warning: %v.", err)
		return nil
	}
	return err
}

// planMoves fills the defaults of replacement.New, and returns the new records of the processes that have yet to move.
func (o *Operator) planMoves(replacement *HostReplacement) (moved []registry.Process, err error) {
	if err := o.checkHostNames(replacement); err != nil {
		return nil, err
	}
	records := slices.Clone(o.current.GetAllRecords().Processes)
	target := Target{Host: replacement.New.Name, Address: replacement.New.Address, vacatedHost: replacement.Old}
	if target, err = o.resolveTarget(&registry.Process{}, target); err != nil {
		return nil, err
	}
	for _, process := range records {
		if address := netdir.GetHost(process.Address); process.Host == target.Host {
			if target.Address = cmp.Or(target.Address, address); target.Address != address {
				return nil, ir.Errorf(ir.CodeInvalidArgument, "host %s has the address %s, not %s", target.Host, address, target.Address)
			}
		}
	}
	replacement.New.Address = target.Address
	for _, process := range o.current.GetAllRecords().Processes {
		if process.Host != replacement.Old {
			continue
		}
		// A process keeps its ports where they are free, so that firewall rules carry over.
		_, target.Port = splitAddress(process.Address)
		next, err := moveProcess(records, process, target)
		if target.Port = 0; err != nil {
			next, err = moveProcess(records, process, target)
		}
		if err != nil {
			return nil, err
		}
		records[slices.Index(records, process)], moved = next, append(moved, next)
	}
	return moved, checkSharedHost(o.current, records, moved)
}

// checkUnfinishedRotations fails if the move would replace the staged epoch of another change. Its remedy needs ledgers
// that serve, so it follows their recovery.
func (o *Operator) checkUnfinishedRotations(moved []registry.Process) error {
	for _, keySet := range listStagedKeySets(o.current) {
		if hasMember(&keySet, moved) && !isStagedForHost(o.current, &keySet, moved[0].Host) {
			return ir.Errorf(ir.CodeInvalidArgument, "key set %s has an epoch that waits for activation; install its keys "+
				"on the other hosts, and run `hopgate registry resume --keys-installed` first", keySet.Name)
		}
	}
	return nil
}

func (o *Operator) checkHostNames(replacement *HostReplacement) error {
	old, name := replacement.Old, replacement.New.Name
	formerHosts := listFormerHosts(o.current)
	for _, lost := range append([]string{old}, replacement.AlsoLost...) {
		if !formerHosts[lost] {
			return ir.Errorf(ir.CodeInvalidArgument, "no host is called %q; `hopgate ps` shows the names", lost)
		}
		if lost == name {
			return ir.Errorf(ir.CodeInvalidArgument, "the new host needs another name than %s; it may have the same address", lost)
		}
	}
	switch {
	case old == topology.LocalHost || name == topology.LocalHost:
		return ir.Errorf(ir.CodeInvalidArgument, "host %s is for networks without a hosts file, and takes no part in a replacement",
			topology.LocalHost)
	case !hasProcesses(o.current, old) && !hasProcesses(o.current, name):
		return ir.Errorf(ir.CodeInvalidArgument, "host %s has no process left; `hopgate ps` shows the hosts", old)
	}
	return replacement.New.CheckCapacity()
}

// checkSharedHost fails if the host of moved would hold so many members of one of their groups that its failure stops
// the group, and more than the hosts that they leave. records are all processes after the move.
func checkSharedHost(current *registry.Registry, records, moved []registry.Process) error {
	isOnTarget := map[string]bool{}
	for _, process := range records {
		isOnTarget[process.Name] = len(moved) > 0 && process.Host == moved[0].Host
	}
	for _, group := range topology.ListQuorumGroups(current.GetAllRecords()) {
		memberCount, movedCount := 0, 0
		for _, member := range group.Members {
			if isOnTarget[member] {
				memberCount++
			}
			if containsProcess(moved, member) {
				movedCount++
			}
		}
		if movedCount > 0 && memberCount > max(1, group.Tolerance, movedCount) {
			return ir.Errorf(ir.CodeInvalidArgument, "host %s would hold %d of the %d members of %s, so its failure would "+
				"stop the group; choose another host", moved[0].Host, memberCount, len(group.Members), group.Name)
		}
	}
	return nil
}

func containsProcess(processes []registry.Process, name string) bool {
	return slices.ContainsFunc(processes, func(process registry.Process) bool { return process.Name == name })
}

func hasMember(keySet *registry.KeySet, processes []registry.Process) bool {
	return slices.ContainsFunc(keySet.Members, func(member string) bool { return containsProcess(processes, member) })
}

// isStagedForHost reports whether only members on host have new keys in the staged epoch of keySet. The others can then
// sign with it at once.
func isStagedForHost(current *registry.Registry, keySet *registry.KeySet, host string) bool {
	active, staged := keySet.GetEpoch(keySet.Active), keySet.Epochs[len(keySet.Epochs)-1]
	for index, member := range keySet.Members {
		process := current.GetProcess(member)
		if active.Keys[index] != staged.Keys[index] && (process.Host != host || process.Generation == 0) {
			return false
		}
	}
	return true
}

// moveHost takes two revisions: one moves the processes and installs their keys, and one activates those. It takes two
// more for each further half of a revision that the key sets fill.
func (o *Operator) moveHost(ctx context.Context, replacement HostReplacement) error {
	for {
		moved, err := o.planMoves(&replacement)
		if err != nil {
			return err
		}
		if err := o.checkUnfinishedRotations(moved); err != nil {
			return err
		}
		if err := o.activateMovedKeys(ctx, replacement.New.Name, Activation{}); err != nil {
			return err
		}
		if len(moved) == 0 {
			return o.replaceInHostsFile(replacement)
		}
		if err := o.moveProcesses(ctx, selectBatch(o.current, moved)); err != nil {
			return err
		}
	}
}

// activateMovedKeys installs the saved revisions, and activates the keys of the processes that have moved to host.
func (o *Operator) activateMovedKeys(ctx context.Context, host string, activation Activation) error {
	if err := o.install(ctx); err != nil {
		return err
	}
	staged := slices.DeleteFunc(listStagedKeySets(o.current), func(keySet registry.KeySet) bool {
		return !isStagedForHost(o.current, &keySet, host)
	})
	return o.activate(ctx, nil, staged, activation)
}

// moveAgent is ReplaceReplica for a stopped agent, which moves to another host.
func (o *Operator) moveAgent(ctx context.Context, agent *registry.Process, target Target, activation Activation) error {
	if _, err := activation.resolveGracePeriod(o.current); err != nil {
		return err
	}
	target, err := o.resolveTarget(agent, target)
	if err != nil {
		return err
	}
	if target.Host == agent.Host {
		return ir.Errorf(ir.CodeInvalidArgument, "%s is an agent on host %s, and can only move to another; pass --host", agent.Name, agent.Host)
	}
	if _, err := o.Ledgers.FetchStatus(ctx, agent, probe.StatusRequest{}); err == nil {
		return ir.Errorf(ir.CodeInvalidArgument, "%s still runs on host %s; stop it there permanently first", agent.Name, agent.Host)
	}
	records := slices.Clone(o.current.GetAllRecords().Processes)
	next, err := moveProcess(records, *agent, target)
	if err != nil {
		return err
	}
	moved := []registry.Process{next}
	if records[slices.Index(records, *agent)] = next; !target.AllowsSharedHost {
		err = checkSharedHost(o.current, records, moved)
	}
	if err = cmp.Or(err, o.checkUnfinishedRotations(moved)); err == nil {
		err = o.moveProcesses(ctx, moved)
	}
	if err != nil {
		return err
	}
	o.reportNewKeys(moved)
	return o.activateMovedKeys(ctx, next.Host, activation)
}

func listKeySets(current *registry.Registry, members []registry.Process) []registry.KeySet {
	return slices.DeleteFunc(slices.Clone(current.GetAllRecords().KeySets), func(keySet registry.KeySet) bool {
		return !hasMember(&keySet, members)
	})
}

// selectBatch returns the first of processes, as many as one revision can move.
func selectBatch(current *registry.Registry, processes []registry.Process) []registry.Process {
	for len(processes) > 1 && len(splitKeySets(listKeySets(current, processes))) > 1 {
		processes = processes[:len(processes)/2]
	}
	return processes
}

// moveProcesses saves the revision that gives moved their new records, certificates and signing keys.
func (o *Operator) moveProcesses(ctx context.Context, moved []registry.Process) error {
	var change keyChange
	for _, keySet := range listKeySets(o.current, moved) {
		members := slices.DeleteFunc(slices.Clone(keySet.Members), func(member string) bool { return !containsProcess(moved, member) })
		change.appendEpoch(o.current, change.addKeySet(&keySet), members, 0)
	}
	if err := checkKeySetsFit(change.keySets); err != nil {
		return err
	}
	for index := range moved {
		moved[index].Generation = o.getNextGeneration(o.current.GetProcess(moved[index].Name))
	}
	description := fmt.Sprintf("move %d processes from host %s to %s", len(moved), o.current.GetProcess(moved[0].Name).Host, moved[0].Host)
	return o.saveRevision(ctx, description, registry.Records{KeySets: change.keySets, Processes: moved}, func() error {
		return o.saveReplacementSecrets(ctx, &change, moved...)
	})
}

// replaceInHostsFile gives the new host the entry of the old one, so that later additions use it.
func (o *Operator) replaceInHostsFile(replacement HostReplacement) error {
	hosts, err := o.loadHosts()
	if err != nil || len(hosts) == 0 {
		return err
	}
	entry := replacement.New
	for _, name := range []string{entry.Name, replacement.Old} {
		if index := slices.IndexFunc(hosts, func(host topology.Host) bool { return host.Name == name }); index >= 0 {
			entry.Site, entry.Cores = cmp.Or(entry.Site, hosts[index].Site), cmp.Or(entry.Cores, hosts[index].Cores)
			hosts = slices.Delete(hosts, index, index+1)
		}
	}
	for _, host := range hosts {
		if strings.EqualFold(host.Site, entry.Site) {
			entry.Site = host.Site // The file has one spelling per site.
		}
	}
	encoded, err := topology.FormatHosts(append(hosts, entry))
	if err != nil {
		return err
	}
	return atomicfile.Write(o.Directory.GetHostsPath(), encoded, 0o600)
}
