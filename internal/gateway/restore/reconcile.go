package restore

import (
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// ownerSet holds names of clients and results of quota.FormatApplicationOwner.
type ownerSet map[string]bool

// removeOwner removes every owner if owner is empty.
func (s ownerSet) removeOwner(owner string) {
	if delete(s, owner); owner == "" {
		clear(s)
	}
}

// unreconciledOwners are those that have not confirmed the last restore with ir.Reconcile. A backup does not
// show which channels and keys the lost blocks used, so the ledger can only refuse by owner.
type unreconciledOwners struct {
	// Channels has the owners whose ordered sends are refused.
	Channels ownerSet
	// Keys has the clients whose unknown producers are refused unless they are scoped. After a restore below rules
	// version 4, that depends on their dates.
	Keys ownerSet
}

// newUnreconciledOwners returns the owners of the restore's revision. No lost block knew a later one.
func newUnreconciledOwners(restored *registry.Registry) unreconciledOwners {
	owners := unreconciledOwners{Channels: ownerSet{}, Keys: ownerSet{}}
	for _, client := range restored.Records().Clients {
		owners.Channels[client.Name], owners.Keys[client.Name] = true, true
	}
	for _, record := range restored.Records().Applications {
		owners.Channels[quota.FormatApplicationOwner(record.Name)] = true
	}
	return owners
}

// ReconcileOwner lifts the refusals that operation names, if client may.
func (t *Tracker) ReconcileOwner(client *registry.Client, operation *ir.Reconcile) *ir.Error {
	owner := operation.Sender
	switch {
	case owner != client.Name && !client.Administrator:
		return ir.Errorf(ir.CodeUnauthorized, "only an administrator may reconcile another client or an application")
	case !operation.Channels && !operation.Keys:
		return ir.Errorf(ir.CodeInvalidArgument, "a reconciliation needs channels, keys or both")
	case operation.Application != "" && (owner != "" || operation.Keys):
		return ir.Errorf(ir.CodeInvalidArgument, "the reconciliation of an application takes no sender and no keys")
	case owner != "" && t.block.Registry.GetClient(owner) == nil:
		return ir.Errorf(ir.CodeInvalidArgument, "client %q is not in the registry", owner)
	case operation.Application != "":
		if err := t.block.CheckApplication(operation.Application); err != nil {
			return err
		}
		owner = quota.FormatApplicationOwner(operation.Application)
	}
	if t.block.Ledger.Incarnation == 0 {
		return ir.Errorf(ir.CodeInvalidArgument, "%s has not been restored", t.block.Ledger.Name)
	}
	if operation.Channels {
		t.state.Unreconciled.Channels.removeOwner(owner)
	}
	if operation.Keys {
		t.state.Unreconciled.Keys.removeOwner(owner)
	}
	return nil
}

// HasUnreconciledChannels reports whether the ordered sends of owner are refused.
func (t *Tracker) HasUnreconciledChannels(owner string) bool {
	return t.state.Unreconciled.Channels[owner]
}
