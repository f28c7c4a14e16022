package rollout

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/deploy"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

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
	var names []string
	for index := range added.Ledgers {
		if o.current.GetLedger(added.Ledgers[index].ID) != nil {
			continue // The ledger only gets a further relayer.
		}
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
	if err := o.install(ctx); err != nil {
		return err
	}
	if o.reportNewKeys(added.Processes) {
		for _, ledger := range added.Ledgers {
			o.Logf("Once its replicas run, start the new ledger with `hopgate ledger first-start %s`.", ledger.Name)
		}
		return nil
	}
	if err := o.startAddedProcesses(ctx); err != nil || activation.Deferred {
		return err
	}
	if o.reportNewKeys(o.listUnstartedProcesses(ctx, added.Links)) {
		return nil
	}
	return o.activate(ctx, added.Links, nil, activation)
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
		relayers := current.GetProfile(link.ID + ir.LinkID(direction)).GetRelayers()
		names = slices.Concat(names, current.GetValidators(sender).Members, relayers)
		for _, keySet := range link.KeySets[direction] {
			names = append(names, current.GetKeySet(keySet).Members...)
		}
	}
	return names
}

func (o *Operator) checkExtension(added *registry.Records) error {
	for _, link := range added.Links {
		if err := o.current.CheckActive(link.Between[:]...); err != nil {
			return err
		}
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
