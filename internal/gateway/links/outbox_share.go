package links

import (
	"strings"

	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/ir"
)

// PacketOverhead estimates a packet's bytes in a batch besides its header and payload.
const PacketOverhead = 32

// GetPacketSize returns what a packet with header and payload counts against a share.
func GetPacketSize(header, payload []byte) uint64 {
	return uint64(PacketOverhead + len(header) + len(payload))
}

// getSize returns the bytes that count against the outbox's quota, with an estimate for the current block's packets.
func (l *outboundLink) getSize() uint64 {
	size := l.batches.Size() + l.packetBytes
	return size - min(size, l.Acknowledgements.Total)
}

// getAcknowledgementRoom returns the bytes that acknowledgements may take above an outbox's quota.
func (t *Table) getAcknowledgementRoom() uint64 {
	return t.block.Limits.OutboxBytes/4 + ir.MaxBatchSize
}

// CheckOutboundShare says whether owner can put attempts of size bytes on link now. The owner of a
// transit packet is the ledger that handed it over, since nothing else about it is verified.
func (t *Table) CheckOutboundShare(id ir.LinkID, owner string, size uint64) *ir.Error {
	return t.checkMemberShare(id, owner, "", size)
}

// checkMemberShare is CheckOutboundShare for a member of owner, as in share.Reserve.
func (t *Table) checkMemberShare(id ir.LinkID, owner, member string, size uint64) *ir.Error {
	if err := t.CheckOutbound(id, ir.KindDeliver); err != nil || t.block.HasRulesV1() {
		return err
	}
	link, limit := t.outbound[id], t.block.Limits.OutboxBytes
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
		t.block.Registry.FormatLink(id), link.getSize(), limit, size, owner)
}

// EnqueueOwnedPacket is EnqueuePacket for an attempt that passed CheckOutboundShare.
func (t *Table) EnqueueOwnedPacket(packet *ir.Packet, owner string) {
	link, size := t.openOutbound(packet.GetNextLink()), GetPacketSize(packet.Header, packet.Payload)
	if !t.block.HasRulesV1() {
		link.Reserve.Add(owner, size, link.getSize(), t.block.Limits.OutboxBytes)
	}
	link.packetBytes += size
	link.packets = append(link.packets, packet)
}

// ResizeOutboxShares replaces the block's estimates by the outboxes' sizes after its batches and releases.
func (t *Table) ResizeOutboxShares() {
	for _, link := range t.state.Outbound {
		link.packetBytes = 0
		link.Reserve.Resize(link.getSize(), t.block.Limits.OutboxBytes)
	}
}
