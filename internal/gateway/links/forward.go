package links

import (
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
)

// ForwardPacket puts a transit packet on the link that its path pins.
func (t *Table) ForwardPacket(packet *ir.Packet, id ir.MessageID, owner string) *ir.Error {
	hops := packet.Hops()
	isAcknowledgement := packet.Attempt.Kind == ir.KindAcknowledge
	hopIndex := len(hops) - 1
	arrivedOn, next := hops[hopIndex].Link, packet.GetNextLink()
	switch {
	case arrivedOn != packet.Attempt.Path[hopIndex]:
		return ir.Errorf(ir.CodeBrokenChain, "the packet arrived on %s, its path has %s",
			t.block.Registry.FormatLink(arrivedOn),
			t.block.Registry.FormatLink(packet.Attempt.Path[hopIndex])).AtHop(hopIndex)
	case arrivedOn.IsSettlement() || next.IsSettlement():
		return ir.Errorf(ir.CodePolicyViolation, "a settlement link is not a part of a longer path").AtHop(hopIndex)
	case t.block.Ledger.NoTransit && !isAcknowledgement:
		return ir.Errorf(ir.CodePolicyViolation, "%s allows no transit", t.block.Ledger.Name).AtHop(hopIndex + 1)
	}
	if isAcknowledgement {
		if err := t.forwardAcknowledgement(packet, owner); err != nil {
			return err.AtHop(hopIndex + 1)
		}
		return nil
	}
	if err := t.forwardAttempt(packet, owner); err != nil {
		return err.AtHop(hopIndex + 1)
	}
	t.block.Totals.Forwarded++
	t.block.Emit(&event.Event{
		Kind:     event.Forwarded,
		ID:       id,
		Attempt:  block.DescribeAttempt(packet),
		HopCount: uint8(len(hops)),
		Previous: event.NewFingerprint(packet.PreviousReceipt),
	})
	return nil
}

// forwardAcknowledgement puts a transit acknowledgement on its next link. Its kind is not verified, so it counts
// against owner, which handed it over: first in the room for acknowledgements, and then like an attempt.
func (t *Table) forwardAcknowledgement(packet *ir.Packet, owner string) *ir.Error {
	id, size := packet.GetNextLink(), GetPacketSize(packet.Header, packet.Payload)
	if err := t.CheckOutbound(id, ir.KindAcknowledge); err != nil {
		return err
	}
	switch link := t.openOutbound(id); {
	case !t.block.HasRulesV3():
		t.EnqueuePacket(packet)
	case link.Acknowledgements.Allows(owner, size, t.getAcknowledgementRoom()):
		link.Acknowledgements.Add(owner, size)
		link.packetBytes += size
		t.EnqueuePacket(packet)
	case !t.block.Ledger.NoTransit && t.CheckOutboundShare(id, owner, size) == nil:
		t.EnqueueOwnedPacket(packet, owner)
	default:
		return ir.Errorf(ir.CodeBacklogFull,
			"%d more bytes of acknowledgements exceed the share of %q in the outbox of %s",
			size, owner, t.block.Registry.FormatLink(id))
	}
	return nil
}

// forwardAttempt puts a transit attempt that owner has handed over on its next link. The clients that the headers
// name divide the owner's share, so a false name takes nothing from another neighbour.
func (t *Table) forwardAttempt(packet *ir.Packet, owner string) *ir.Error {
	id, size := packet.GetNextLink(), GetPacketSize(packet.Header, packet.Payload)
	reader := wire.NewReader(packet.Header)
	ir.ReadMessageID(reader)
	sender := ir.ReadName(reader)
	if t.block.Registry.GetClient(sender) == nil {
		sender = ""
	}
	if err := t.checkMemberShare(id, owner, sender, size); err != nil {
		return err
	}
	if link := t.openOutbound(id); t.block.HasRulesV3() {
		link.Reserve.AddMember(owner, sender, size, link.getSize(), t.block.Limits.OutboxBytes)
	}
	t.EnqueueOwnedPacket(packet, owner)
	return nil
}
