package quota

import (
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/ir"
)

// Backlog counts the bytes of unsettled messages.
type Backlog struct {
	Owners share.Quota
	// Destinations has each owner's bytes for one destination.
	Destinations map[ir.LedgerID]*share.Quota
}

// AddBytes charges owner for size bytes to destination.
func (b *Backlog) AddBytes(owner string, destination ir.LedgerID, size uint64) {
	if owner == "" { // only the replicas that replay a block of rules version 1 would count it
		return
	}
	b.Owners.Add(owner, size)
	collections.OpenEntry(&b.Destinations, destination).Add(owner, size)
}

// ReleaseBytes undoes AddBytes.
func (b *Backlog) ReleaseBytes(owner string, destination ir.LedgerID, size uint64) {
	if quota := b.Destinations[destination]; quota != nil {
		b.Owners.Release(owner, size)
		quota.Release(owner, size)
	}
}

// GetBound returns the most bytes that a backlog of total bytes can hold for destination.
func (b *Backlog) GetBound(destination ir.LedgerID, total uint64) uint64 {
	unowned := total - b.Owners.Total
	if quota := b.Destinations[destination]; quota != nil {
		return unowned + quota.Total
	}
	return unowned
}

// CheckBytes says whether owner may add size bytes to a backlog of total bytes. An owner's share is
// divided among destinations as limit is among owners, so a dead destination leaves room for the others.
func (b *Backlog) CheckBytes(owner string, destination ir.LedgerID, size, total, limit uint64) *ir.Error {
	if total+size <= limit/2 { // Both shares are then larger, whoever holds the bytes.
		return nil
	}
	used, usedForDestination := b.Owners.Used[owner], uint64(0)
	if quota := b.Destinations[destination]; quota != nil {
		usedForDestination = quota.Used[owner]
	}
	switch ownerLimit := share.Get(limit, total-used); {
	case !share.Allows(limit, total, used, size):
		return ir.Errorf(ir.CodeBacklogFull,
			"%q has %d bytes of unsettled messages, its share of the backlog is %d; retry when they have settled",
			owner, used, ownerLimit)
	case used > 0 && !share.Allows(ownerLimit, used, usedForDestination, size):
		return ir.Errorf(ir.CodeBacklogFull,
			"%q has %d unsettled bytes for this destination, its share is %d; retry when they have settled",
			owner, usedForDestination, share.Get(ownerLimit, used-usedForDestination))
	}
	return nil
}
