package rollout

import (
	"context"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/registry"
)

// CheckPlan runs the checks of ApplyPlan that need the network, and assesses the hosts as they would be afterwards.
func (o *Operator) CheckPlan(ctx context.Context, plan *topology.Plan) (*topology.Assessment, error) {
	for _, application := range plan.Applications {
		if o.current.GetApplication(application.Name) == nil {
			if err := o.checkApplication(ctx, &application); err != nil {
				return nil, err
			}
		}
	}
	extended := o.current
	if len(plan.Ledgers)+len(plan.Links) > 0 {
		extension, _, err := o.prepareExtension(ctx, plan.Ledgers, plan.Links)
		if err != nil {
			return nil, err
		}
		if _, extended, err = o.signRevision("check", extension.Records); err != nil {
			return nil, err
		}
	}
	hosts, err := o.loadHosts()
	return topology.AssessHosts(extended.Records(), hosts), err
}

// ApplyPlan makes the changes of plan, which must be for the current registry. New links open only under the new policies,
// and nothing is removed before they are open. It reports false if a step waits for processes on other hosts or
// for a ledger. After an interruption, a new plan for the same topology has the remaining changes.
func (o *Operator) ApplyPlan(ctx context.Context, plan *topology.Plan) (isFinished bool, err error) {
	if err := o.install(ctx); err != nil {
		return false, err
	}
	// The updates precede the extension, which can change a ledger's relayers in the same record.
	if err := o.reviseUnlessEmpty(ctx, "apply the settings of a topology", plan.Updates); err != nil {
		return false, err
	}
	for _, client := range plan.Clients {
		if err := o.AddClient(ctx, client.Name, client.GetRole()); err != nil {
			return false, err
		}
	}
	existingLinkCount := len(o.current.Records().Links)
	if len(plan.Ledgers)+len(plan.Links) > 0 {
		if err := o.Extend(ctx, plan.Ledgers, plan.Links, Activation{Deferred: true}); err != nil {
			return false, err
		}
	}
	for _, application := range plan.Applications {
		if err := o.SetApplication(ctx, application); err != nil {
			return false, err
		}
	}
	pending := slices.Clone(o.current.Records().Links[existingLinkCount:])
	for _, id := range plan.PendingLinks {
		pending = append(pending, *o.current.GetProfile(id).Link)
	}
	if err := o.openLinks(ctx, pending, Activation{}); err != nil || len(pending) > 0 && o.current.GetProfile(pending[0].ID).Link.Pending {
		return false, err
	}
	if names := o.listUnreachableLinkedLedgers(plan.Removals.Links); len(plan.Removals.Links) > 0 && len(names) > 0 {
		o.Logf("Nothing is removed while ledgers on the remaining links do not answer: %s. Start them; an added one also needs "+
			"`hopgate ledger first-start`.", strings.Join(names, ", "))
		return false, nil
	}
	return true, o.reviseUnlessEmpty(ctx, "remove what a topology omits", plan.Removals)
}

// listUnreachableLinkedLedgers returns the names of the ledgers that do not answer, and have a link besides removed.
func (o *Operator) listUnreachableLinkedLedgers(removed []registry.Link) (names []string) {
	for _, link := range o.current.Records().Links {
		if link.Removed || slices.ContainsFunc(removed, func(other registry.Link) bool { return other.ID == link.ID }) {
			continue
		}
		for _, id := range link.Between {
			if state := o.states[id]; state == nil || !state.isReachable() {
				names = append(names, o.current.GetLedgerName(id))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func (o *Operator) reviseUnlessEmpty(ctx context.Context, description string, changes registry.Records) error {
	if len(changes.Ledgers)+len(changes.Links)+len(changes.Clients) == 0 {
		return nil
	}
	return o.Revise(ctx, description, changes)
}
