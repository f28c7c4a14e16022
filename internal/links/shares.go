package links

import "github.com/fallowmere/hopgate/internal/share"

// Owner is whom an attempt's bytes in the outboxes are charged to.
type Owner struct {
	// Name is a local owner, or the neighbour that handed a transit packet over.
	Name      string
	IsTransit bool
	// Source is the ledger that a transit packet names. It is not verified, so sources only divide the share
	// of their neighbour, and a neighbour that names many gains nothing.
	Source string
}

// String returns the owner's key in SourceReserve, or Name for a local owner.
func (o Owner) String() string {
	if o.IsTransit {
		return o.Name + " for source " + o.Source
	}
	return o.Name
}

// Allows reports whether owner can add attempts of size bytes to outboxes that may hold limit bytes together.
func (l *Outbound) Allows(owner Owner, size, limit uint64) bool {
	used := l.GetSize()
	if used == 0 { // empty outboxes take a packet of any size
		return true
	}
	if !owner.IsTransit {
		return l.Reserve.Allows(owner.Name, size, used, limit)
	}
	// One client can send through every neighbour, so transit packets together leave room for local sends.
	localRoom := limit / 64
	if !l.Reserve.Allows(owner.Name, size, used+localRoom, limit) {
		return false
	}
	if l.SourceReserve.Charges.Total == 0 {
		return true
	}
	neighbourUsed := l.Reserve.Charges.Used[owner.Name]
	neighbourShare := share.Get(limit/4, l.Reserve.Charges.Total-neighbourUsed+localRoom)
	sourceUsed := min(l.SourceReserve.Charges.Used[owner.String()], neighbourUsed)
	return sourceUsed == 0 || share.Allows(neighbourShare, neighbourUsed, sourceUsed, size)
}

// ChargeOwner records an attempt of size bytes, before EnqueuePacket.
func (l *Outbound) ChargeOwner(owner Owner, size, limit uint64) {
	used := l.GetSize()
	l.Reserve.Add(owner.Name, size, used, limit)
	if owner.IsTransit && l.Reserve.Charges.Total > 0 {
		l.SourceReserve.Add(owner.String(), size, used, limit)
	}
}

// ResizeShares scales the charges to the outboxes' size after a block's batches and releases.
func (l *Outbound) ResizeShares(limit uint64) {
	if l.Reserve.Charges.Total > 0 || l.SourceReserve.Charges.Total > 0 {
		l.Reserve.Resize(l.GetSize(), limit)
		l.SourceReserve.Resize(l.GetSize(), limit)
	}
}
