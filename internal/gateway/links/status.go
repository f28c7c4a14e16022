package links

import (
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
)

// releaseSlack is how long relayers may take to bring a cursor back, beyond the link's delays.
const releaseSlack = 15 * ir.Second

// ListOutbound returns the state of the outboxes at now.
func (t *Table) ListOutbound(now ir.Time) (described []inspect.OutboundLink) {
	for _, link := range t.state.Outbound {
		releaseDelay := routing.GetFloor(t.block.Registry,
			ir.NewPath(link.Link)) + t.block.Ledger.FinalityDelay + releaseSlack
		described = append(described, inspect.OutboundLink{
			Link: link.Link, First: link.batches.First(), Next: link.batches.Next(), Bytes: link.batches.Size(),
			Packets:    link.Packets,
			OldestTime: link.OldestTime, Stalled: link.OldestTime != 0 && now.Sub(link.OldestTime) > releaseDelay,
		})
		if last := &described[len(described)-1]; last.Stalled {
			_, last.NewestTime = link.readTimestamp(last.Next - 1)
		}
	}
	return described
}

// ListInbound returns the state of the links into this ledger, and of the settlement links that it has used.
func (t *Table) ListInbound() (described []inspect.InboundLink) {
	for _, reverse := range t.block.Registry.GetOutbound(t.block.LedgerID) {
		described = append(described, t.describeInbound(reverse.ID.Reverse()))
	}
	for _, link := range t.state.Inbound {
		if link.Link.IsSettlement() {
			described = append(described, t.describeInbound(link.Link))
		}
	}
	return described
}

func (t *Table) describeInbound(id ir.LinkID) inspect.InboundLink {
	linkState := t.NewLinkState(id)
	described := inspect.InboundLink{Link: id, Status: t.block.Protocols[linkState.Profile.Link.Protocol].GetStatus(linkState)}
	if link := t.inbound[id]; link != nil {
		described.Cursor = link.getCursor()
		described.AcceptedAt = link.AcceptedAt
		described.Packets = link.Packets
	}
	return described
}

func (l *inboundLink) loadArrival(index uint64) (batch inspect.AcceptedBatch) {
	var time uint64
	persist.DecodeFields(l.arrivals.Read(index), &batch.SenderHeight, &batch.Height, &time)
	batch.Time = ir.Time(time)
	return batch
}

// FindArrival implements the method of inspect.Gateway.
func (t *Table) FindArrival(id ir.LinkID, senderHeight uint64) inspect.Arrival {
	if link := t.inbound[id]; link != nil {
		isReached := func(index uint64) bool { return link.loadArrival(index).SenderHeight >= senderHeight }
		if index := persist.SearchQueueFromEnd(link.arrivals.First(), link.arrivals.Next(),
			isReached); index < link.arrivals.Next() {
			batch := link.loadArrival(index)
			if batch.SenderHeight > senderHeight {
				return inspect.Arrival{Accepted: true}
			}
			return inspect.Arrival{Accepted: true, Height: batch.Height, Time: batch.Time}
		}
	}
	status := t.getInboundStatus(id)
	return inspect.Arrival{Blocked: status.Blocked, WindowEnd: status.WindowEnd}
}

// ListArrivals implements the method of inspect.Gateway.
func (t *Table) ListArrivals(id ir.LinkID, limit int) inspect.ArrivalList {
	status := t.getInboundStatus(id)
	list := inspect.ArrivalList{Blocked: status.Blocked, WindowEnd: status.WindowEnd}
	if link := t.inbound[id]; link != nil {
		first, next := link.arrivals.First(), link.arrivals.Next()
		count := min(next-first, uint64(limit))
		list.Batches, list.IsTruncated = make([]inspect.AcceptedBatch, count), count < next-first
		for offset := range count {
			list.Batches[offset] = link.loadArrival(next - count + offset)
		}
	}
	return list
}

// getInboundStatus returns the protocol's status of the inbound link id, unless the registry blocks the link.
func (t *Table) getInboundStatus(id ir.LinkID) protocol.LinkStatus {
	profile, err := GetInboundProfile(t.block.Registry, t.block.LedgerID, id)
	switch {
	case err != nil:
		return protocol.LinkStatus{Blocked: err.Detail}
	case profile.Link.Paused:
		return protocol.LinkStatus{Blocked: "the link is paused"}
	case t.block.Ledger.Paused && !id.IsSettlement():
		return protocol.LinkStatus{Blocked: t.block.Ledger.Name + " is paused"}
	}
	return t.block.Protocols[profile.Link.Protocol].GetStatus(t.NewLinkState(id))
}
