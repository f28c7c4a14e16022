package gateway

import (
	"strings"

	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// packetOverhead estimates a packet's bytes in a batch besides its header and payload.
const packetOverhead = 32

func getPacketSize(header, payload []byte) uint64 {
	return uint64(packetOverhead + len(header) + len(payload))
}

// getSize returns the bytes that count against the outbox's quota, with an estimate for the current block's packets.
func (l *outboundLink) getSize() uint64 {
	size := l.batches.Size() + l.packetBytes
	return size - min(size, l.Acknowledgements.Total)
}

// getAcknowledgementRoom returns the bytes that acknowledgements may take above an outbox's quota.
func (g *Gateway) getAcknowledgementRoom() uint64 {
	return g.block.Limits.OutboxBytes/4 + ir.MaxBatchSize
}

// forwardAcknowledgement puts a transit acknowledgement on its next link. Its kind is not verified, so it counts
// against owner, which handed it over: first in the room for acknowledgements, and then like an attempt.
func (g *Gateway) forwardAcknowledgement(packet *ir.Packet, owner string) *ir.Error {
	id, size := packet.GetNextLink(), getPacketSize(packet.Header, packet.Payload)
	if err := g.checkOutbound(id, ir.KindAcknowledge); err != nil {
		return err
	}
	switch link := g.openOutbound(id); {
	case !g.block.HasRulesV3():
		g.enqueuePacket(packet)
	case link.Acknowledgements.Allows(owner, size, g.getAcknowledgementRoom()):
		link.Acknowledgements.Add(owner, size)
		link.packetBytes += size
		g.enqueuePacket(packet)
	case !g.block.Ledger.NoTransit && g.checkOutboundShare(id, owner, size) == nil:
		g.enqueueOwnedPacket(packet, owner)
	default:
		return ir.Errorf(ir.CodeBacklogFull, "%d more bytes of acknowledgements exceed the share of %q in the outbox of %s",
			size, owner, g.block.Registry.FormatLink(id))
	}
	return nil
}

// checkOutboundShare says whether owner can put attempts of size bytes on link now. The owner of a
// transit packet is the ledger that handed it over, since nothing else about it is verified.
func (g *Gateway) checkOutboundShare(id ir.LinkID, owner string, size uint64) *ir.Error {
	return g.checkMemberShare(id, owner, "", size)
}

// forwardAttempt puts a transit attempt that owner has handed over on its next link. The clients that the headers
// name divide the owner's share, so a false name takes nothing from another neighbour.
func (g *Gateway) forwardAttempt(packet *ir.Packet, owner string) *ir.Error {
	id, size := packet.GetNextLink(), getPacketSize(packet.Header, packet.Payload)
	reader := wire.NewReader(packet.Header)
	ir.ReadMessageID(reader)
	sender := ir.ReadName(reader)
	if g.block.Registry.GetClient(sender) == nil {
		sender = ""
	}
	if err := g.checkMemberShare(id, owner, sender, size); err != nil {
		return err
	}
	if link := g.openOutbound(id); g.block.HasRulesV3() {
		link.Reserve.AddMember(owner, sender, size, link.getSize(), g.block.Limits.OutboxBytes)
	}
	g.enqueueOwnedPacket(packet, owner)
	return nil
}

// checkMemberShare is checkOutboundShare for a member of owner, as in share.Reserve.
func (g *Gateway) checkMemberShare(id ir.LinkID, owner, member string, size uint64) *ir.Error {
	if err := g.checkOutbound(id, ir.KindDeliver); err != nil || g.block.HasRulesV1() {
		return err
	}
	link, limit := g.outbound[id], g.block.Limits.OutboxBytes
	if link == nil || link.getSize() == 0 { // an empty outbox takes a packet of any size
		return nil
	}
	used := link.getSize()
	if strings.HasPrefix(owner, quota.LedgerOwnerPrefix) {
		// One client can send through every neighbour, so transit packets together leave room for local sends.
		used += limit / 64
	}
	if link.Reserve.AllowsMember(owner, member, size, used, limit) {
		return nil
	}
	return ir.Errorf(ir.CodeBacklogFull,
		"the outbox of %s holds %d of %d bytes, and %d more exceed the share of %q; retry when the link has drained",
		g.block.Registry.FormatLink(id), link.getSize(), limit, size, owner)
}

// enqueueOwnedPacket is enqueuePacket for an attempt that passed checkOutboundShare.
func (g *Gateway) enqueueOwnedPacket(packet *ir.Packet, owner string) {
	link, size := g.openOutbound(packet.GetNextLink()), getPacketSize(packet.Header, packet.Payload)
	if !g.block.HasRulesV1() {
		link.Reserve.Add(owner, size, link.getSize(), g.block.Limits.OutboxBytes)
	}
	link.packetBytes += size
	link.packets = append(link.packets, packet)
}

// resizeOutboxShares replaces the block's estimates by the outboxes' sizes after its batches and releases.
func (g *Gateway) resizeOutboxShares() {
	for _, link := range g.state.Outbound {
		link.packetBytes = 0
		link.Reserve.Resize(link.getSize(), g.block.Limits.OutboxBytes)
	}
}
