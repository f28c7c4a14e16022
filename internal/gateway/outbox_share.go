package gateway

import (
	"strings"

	"github.com/fallowmere/hopgate/ir"
)

// packetOverhead estimates a packet's bytes in a batch besides its header and payload.
const packetOverhead = 32

func getPacketSize(header, payload []byte) uint64 {
	return uint64(packetOverhead + len(header) + len(payload))
}

// getSize returns the bytes of the outbox, with an estimate for the packets of the current block.
func (l *outboundLink) getSize() uint64 { return l.batches.Size() + l.packetBytes }

// checkOutboundShare says whether owner can put attempts of size bytes on link now. The owner of a
// transit packet is the ledger that handed it over, since nothing else about it is verified.
func (g *Gateway) checkOutboundShare(id ir.LinkID, owner string, size uint64) *ir.Error {
	if err := g.checkOutbound(id, ir.KindDeliver); err != nil || g.hasRulesV1() {
		return err
	}
	link, limit := g.outbound[id], g.limits.OutboxBytes
	if link == nil || link.getSize() == 0 { // an empty outbox takes a packet of any size
		return nil
	}
	used := link.getSize()
	if strings.HasPrefix(owner, ledgerOwnerPrefix) {
		// One client can send through every neighbour, so transit packets together leave room for local sends.
		used += limit / 64
	}
	if link.Reserve.Allows(owner, size, used, limit) {
		return nil
	}
	return ir.Errorf(ir.CodeBacklogFull,
		"the outbox of %s holds %d of %d bytes, and %d more exceed the share of %q; retry when the link has drained",
		g.registry.FormatLink(id), link.getSize(), limit, size, owner)
}

// enqueueOwnedPacket is enqueuePacket for an attempt that passed checkOutboundShare.
func (g *Gateway) enqueueOwnedPacket(packet *ir.Packet, owner string) {
	link, size := g.openOutbound(packet.GetNextLink()), getPacketSize(packet.Header, packet.Payload)
	if !g.hasRulesV1() {
		link.Reserve.Add(owner, size, link.getSize(), g.limits.OutboxBytes)
	}
	link.packetBytes += size
	link.packets = append(link.packets, packet)
}

// resizeOutboxShares replaces the block's estimates by the outboxes' sizes after its batches and releases.
func (g *Gateway) resizeOutboxShares() {
	for _, link := range g.state.Outbound {
		link.packetBytes = 0
		link.Reserve.Resize(link.batches.Size(), g.limits.OutboxBytes)
	}
}
