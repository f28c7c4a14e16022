package gateway

import (
	"github.com/fallowmere/hopgate/internal/links"
	"github.com/fallowmere/hopgate/ir"
)

// checkOutboundShare says whether a local owner can put attempts of size bytes on a link now.
func (t *linkTable) checkOutboundShare(id ir.LinkID, owner string, size uint64) *ir.Error {
	return t.checkOutboundOwner(id, links.Owner{Name: owner}, size)
}

func (t *linkTable) checkOutboundOwner(id ir.LinkID, owner links.Owner, size uint64) *ir.Error {
	if err := t.checkOutbound(id, ir.KindDeliver); err != nil || t.hasRulesV1() {
		return err
	}
	link, limit := t.outbound[id], t.limits.OutboxBytes
	if link == nil || link.Allows(owner, size, limit) {
		return nil
	}
	return ir.Errorf(ir.CodeBacklogFull,
		"the outbox of %s holds %d of %d bytes, and %d more exceed the share of %q; retry when the link has drained",
		t.registry.FormatLink(id), link.GetSize(), limit, size, owner)
}

// enqueueOwnedPacket is enqueuePacket for a local attempt that passed checkOutboundShare.
func (t *linkTable) enqueueOwnedPacket(packet *ir.Packet, owner string) {
	t.enqueueChargedPacket(packet, links.Owner{Name: owner}, false)
}

// enqueueTransitPacket puts an attempt that neighbour handed over on its next link, if its share has room.
func (t *linkTable) enqueueTransitPacket(packet *ir.Packet, neighbour string, source ir.LedgerID, isLate bool) *ir.Error {
	owner := links.Owner{Name: neighbour, IsTransit: true}
	if record := t.registry.GetLedger(source); record != nil {
		owner.Source = record.Name
	}
	err := t.checkOutboundOwner(packet.GetNextLink(), owner, links.GetPacketSize(packet.Header, packet.Payload))
	if err == nil {
		t.enqueueChargedPacket(packet, owner, isLate)
	}
	return err
}

func (t *linkTable) enqueueChargedPacket(packet *ir.Packet, owner links.Owner, isLate bool) {
	link := t.openOutbound(packet.GetNextLink())
	if !t.hasRulesV1() {
		link.ChargeOwner(owner, links.GetPacketSize(packet.Header, packet.Payload), t.limits.OutboxBytes)
	}
	t.enqueueOnLink(link, packet, isLate)
}

func (t *linkTable) resizeOutboxShares() {
	for _, link := range t.state.Outbound {
		link.ResizeShares(t.limits.OutboxBytes)
	}
}
