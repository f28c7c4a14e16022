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

	// recent has values of Destinations at the index of their key, or nil.
	recent []*share.Quota
}

// findDestination returns the value of destination in Destinations, or nil.
func (b *Backlog) findDestination(destination ir.LedgerID) *share.Quota {
	b.recent = append(b.recent, make([]*share.Quota, max(int(destination)+1-len(b.recent), 0))...)
	if b.recent[destination] == nil {
		b.recent[destination] = b.Destinations[destination]
	}
	return b.recent[destination]
}

// IsZero lets the JSON option omitzero omit a Backlog that never had an owner.
func (b *Backlog) IsZero() bool { return b.Destinations == nil }

// AddBytes charges owner for size bytes to destination.
func (b *Backlog) AddBytes(owner string, destination ir.LedgerID, size uint64) {
	if owner == "" { // only the replicas that replay a block of rules version 1 would count it
		return
	}
	b.Owners.Add(owner, size)
	quota := b.findDestination(destination)
	if quota == nil {
		quota = collections.OpenEntry(&b.Destinations, destination)
	}
	quota.Add(owner, size)
}

// ReleaseBytes undoes AddBytes.
func (b *Backlog) ReleaseBytes(owner string, destination ir.LedgerID, size uint64) {
	if quota := b.findDestination(destination); quota != nil {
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
	used, usedForDestination := b.Owners.Used.Get(owner), uint64(0)
	if quota := b.Destinations[destination]; quota != nil {
		usedForDestination = quota.Used.Get(owner)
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
