package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/ir"
)

// applyDelivery accepts a batch, advances the cursor, and forwards or receives each packet, all in
// one state transition. A packet that is refused does not block the link.
func (g *Gateway) applyDelivery(delivery *ir.Delivery, prepared *preparedTransaction) *ir.Error {
	if err := g.links.AcceptDelivery(delivery, prepared.arrival.Hop.Checkpoint, len(prepared.packets)); err != nil {
		return err
	}
	if err := prepared.arrival.BodyErr; err != nil {
		g.block.LogRefusal(describeRefusal(delivery, err))
	}
	transitOwner := quota.LedgerOwnerPrefix + g.block.Registry.GetProfile(delivery.Link).From.Name
	for index, packet := range prepared.arrival.Packets {
		checked := &prepared.packets[index]
		err := checked.err
		if !checked.isTerminal {
			err = g.links.ForwardPacket(packet, checked.header.ID, transitOwner)
		} else if err == nil {
			err = g.receivePacket(packet, &checked.header)
		}
		if err != nil {
			g.block.RefusePacket(packet, &checked.header, err)
		}
	}
	return nil
}

func (g *Gateway) recordHistory(history *ir.History) {
	if g.config.ObserveHistory != nil {
		g.config.ObserveHistory(g.block.Registry, history)
	}
	g.destination.IndexDecisions(g.history.AppendRecord(history))
}

// receivePacket dispatches a packet whose whole chain is verified.
func (g *Gateway) receivePacket(packet *ir.Packet, header *ir.Header) *ir.Error {
	switch {
	case packet.Attempt.Kind != ir.KindAcknowledge:
		return g.destination.ReceiveAttempt(packet, header)
	case ir.IsResultRelease(packet.Payload) && !g.block.HasRulesV1():
		return g.destination.ReceiveResultRelease(packet, header)
	}
	return g.source.ReceiveAcknowledgement(packet, header)
}
