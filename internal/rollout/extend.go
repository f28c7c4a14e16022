package rollout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// initialMarkRulesVersion is the rules version of the first release whose replicas read an initial mark.
const initialMarkRulesVersion = 3

// Extend installs new ledgers and pending links, starts the processes that they add, and then
// activates the links.
func (o *Operator) Extend(ctx context.Context, ledgers []topology.Ledger, links []topology.Link, activation Activation) error {
	extension, err := o.buildExtension(ctx, ledgers, links)
	if err != nil {
		return err
	}
	added := &extension.Records
	if err := o.checkExtension(added); err != nil {
		return err
	}
	if len(added.Ledgers) > 0 && len(listRemoteHosts(added.Processes)) > 0 {
		if err := o.checkInitialMarkSupport(ctx, added.Processes); err != nil {
			return err
		}
	}
	var names []string
	for index := range added.Ledgers {
		added.Ledgers[index].RulesVersion = o.current.Records().Ledgers[0].RulesVersion
		names = append(names, "ledger "+added.Ledgers[index].Name)
	}
	for index, link := range added.Links {
		names = append(names, fmt.Sprintf("link %d (%s, %s)", link.ID, strings.Join(links[index].Between, "-"), link.Protocol))
	}
	if err := o.saveRevision(ctx, "add "+strings.Join(names, ", "), *added, func() error {
		return deploy.SaveExtension(o.Directory, o.current, extension)
	}); err != nil {
		return err
	}
	if err := o.install(ctx); err != nil || o.reportNewKeys(added.Processes) {
		return err
	}
	if err := o.startAddedProcesses(ctx); err != nil || activation.Deferred {
		return err
	}
	if o.reportNewKeys(o.listUnstartedProcesses(ctx, added.Links)) {
		return nil
	}
	return o.activate(ctx, added.Links, nil, activation)
}

// checkAgentReleases fails if an agent on a selected host runs a binary from before rules version 3. The error
// names change as what needs that version.
func (o *Operator) checkAgentReleases(ctx context.Context, change string, isHostSelected func(string) bool) error {
	var agentChecks errgroup.Group
	for _, process := range o.current.Records().Processes {
		if process.Role == registry.RoleReplica || !isHostSelected(process.Host) {
			continue
		}
		agentChecks.Go(func() error {
			_, err := o.Ledgers.FetchStatus(ctx, &process, probe.StatusRequest{})
			if !errors.Is(err, probe.ErrStatusUnsupported) {
				return nil
			}
			return ir.Errorf(ir.CodeInvalidArgument, "%s on host %s runs a binary without rules version %d, which %s "+
				"needs; first upgrade every host with `hopgate restart --rolling`",
				process.Name, process.Host, initialMarkRulesVersion, change)
		})
	}
	return agentChecks.Wait()
}

// checkInitialMarkSupport fails if a replica, or an agent on the host of a replica in added, runs a binary that
// ignores initial marks. With that binary, a new ledger's replicas would recover forever.
func (o *Operator) checkInitialMarkSupport(ctx context.Context, added []registry.Process) error {
	if err := o.checkAgentReleases(ctx, "a new ledger", func(host string) bool {
		return slices.ContainsFunc(added, func(replica registry.Process) bool {
			return replica.Role == registry.RoleReplica && replica.Host == host
		})
	}); err != nil {
		return err
	}
	return forEachLedger(o.GetStatus().Ledgers, func(state *LedgerState) error {
		id := o.current.GetLedgerByName(state.Ledger).ID
		for _, status := range o.Ledgers.ListReplicaStatuses(ctx, o.current, id) {
			if status.RulesVersion < initialMarkRulesVersion {
				return ir.Errorf(ir.CodeInvalidArgument, "%s runs a binary of rules version %d, and a new ledger "+
					"needs %d; first upgrade every host with `hopgate restart --rolling`",
					status.Name, status.RulesVersion, initialMarkRulesVersion)
			}
		}
		return nil
	})
}

// listUnstartedProcesses returns the remote processes that links need, that an earlier change added, and that
// neither listen nor serve a link that has been activated.
func (o *Operator) listUnstartedProcesses(ctx context.Context, links []registry.Link) (processes []registry.Process) {
	isSkipped := map[string]bool{}
	for _, link := range o.current.Records().Links {
		for _, name := range listLinkProcesses(o.current, link) {
			isSkipped[name] = isSkipped[name] || !link.Pending
		}
	}
	for _, link := range links {
		for _, name := range listLinkProcesses(o.current, link) {
			process := o.current.GetProcess(name)
			if !isSkipped[name] && o.current.Genesis().GetProcess(name) == nil && !isLocal(process) &&
				o.Ledgers.CheckListening(ctx, process) != nil {
				processes = append(processes, *process)
			}
			isSkipped[name] = true
		}
	}
	return processes
}

// listLinkProcesses returns the names of the replicas, relayers and signers of both directions of link.
func listLinkProcesses(current *registry.Registry, link registry.Link) (names []string) {
	for direction, sender := range link.Between {
		names = slices.Concat(names, current.GetValidators(sender).Members, current.GetLedger(sender).Relayers)
		for _, keySet := range link.KeySets[direction] {
			names = append(names, current.GetKeySet(keySet).Members...)
		}
	}
	return names
}

func (o *Operator) checkExtension(added *registry.Records) error {
	for _, link := range added.Links {
		for _, existing := range o.current.Records().Links {
			if !existing.Removed && isSameLink(existing, link) {
				return ir.Errorf(ir.CodeInvalidArgument, "%s exists as link %d; `hopgate link list` shows its state",
					o.current.FormatLink(existing.ID), existing.ID)
			}
		}
	}
	for _, process := range added.Processes {
		if o.current.GetProcess(process.Name) != nil {
			return ir.Errorf(ir.CodeInvalidArgument, "the new process %s has the name of an existing one; choose another ledger name", process.Name)
		}
	}
	if len(listRemoteHosts(added.Processes)) > 0 {
		return nil
	}
	return deploy.CheckPorts(added.Processes)
}

func isSameLink(left, right registry.Link) bool {
	if left.Between[0] != right.Between[0] {
		slices.Reverse(left.Between[:])
		slices.Reverse(left.KeySets[:])
	}
	return left.Between == right.Between && left.Protocol == right.Protocol && left.ChallengeWindow == right.ChallengeWindow &&
		maps.Equal(left.KeySets[0], right.KeySets[0]) && maps.Equal(left.KeySets[1], right.KeySets[1])
}

// checkBinaries fails unless every replica answers and its binary has feature. A ledger whose
// binary cannot apply a revision would refuse it, and with it every later one.
func (o *Operator) checkBinaries(ctx context.Context, feature string, hasFeature func(netdir.ReplicaStatus) bool) error {
	return forEachLedger(o.GetStatus().Ledgers, func(state *LedgerState) error {
		id := o.current.GetLedgerByName(state.Ledger).ID
		statuses := deploy.ListReplicaStatuses(ctx, o.credentials, o.current, id)
		replicaCount := len(o.current.GetValidators(id).Members)
		if len(statuses) < replicaCount {
			return ir.Errorf(ir.CodeUnavailable, "%d of %d replicas answer, and all must confirm %s; start them with `hopgate up`",
				len(statuses), replicaCount, feature)
		}
		if lacking := slices.DeleteFunc(statuses, hasFeature); len(lacking) > 0 {
			return ir.Errorf(ir.CodeInvalidArgument, "%d replicas run a binary without %s; upgrade them with `hopgate restart --rolling`",
				len(lacking), feature)
		}
		return nil
	})
}

// ActivateRules switches every ledger to the rules version, once every replica implements it.
func (o *Operator) ActivateRules(ctx context.Context, version uint32) error {
	var changes registry.Records
	for _, ledger := range o.current.Records().Ledgers {
		if active := max(ledger.RulesVersion, registry.MinRulesVersion); active > version {
			return ir.Errorf(ir.CodeInvalidArgument, "ledger %s has rules version %d, which cannot go back to %d",
				ledger.Name, active, version)
		} else if active < version {
			ledger.RulesVersion = version
			changes.Ledgers = append(changes.Ledgers, ledger)
		}
	}
	if len(changes.Ledgers) == 0 {
		o.Logf("Rules version %d is active already.", version)
		return nil
	}
	if err := o.checkAgentReleases(ctx, "the activation", func(string) bool { return true }); err != nil {
		return err
	}
	feature := fmt.Sprint("rules version ", version)
	if err := o.checkBinaries(ctx, feature, func(status netdir.ReplicaStatus) bool { return status.RulesVersion >= version }); err != nil {
		return err
	}
	return o.Revise(ctx, "activate "+feature, changes)
}
