package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/prepare"
	"github.com/fallowmere/hopgate/ir"
)

// applyDelivery accepts a batch, advances the cursor, and forwards or receives each packet, all in
// one state transition. A packet that is refused does not block the link.
func (g *Gateway) applyDelivery(delivery *ir.Delivery, prepared *prepare.Transaction) *ir.Error {
	if err := g.links.AcceptDelivery(delivery, prepared.Arrival.Hop.Checkpoint, len(prepared.Packets)); err != nil {
		return err
	}
	if err := prepared.Arrival.BodyErr; err != nil {
		g.block.LogRefusal(prepare.DescribeRefusal(delivery, err))
	}
	transitOwner := g.links.GetTransitOwner(delivery.Link)
	decisionCount := len(g.destination.ListDecisions())
	for index, packet := range prepared.Arrival.Packets {
		checked := &prepared.Packets[index]
		if checked.Header == nil {
			if err := g.links.ForwardPacket(packet, checked.TransitID, transitOwner); err != nil {
				g.block.RefusePacket(packet, &ir.Header{ID: checked.TransitID}, err)
			}
		} else if checked.Err != nil {
			g.block.RefusePacket(packet, checked.Header, checked.Err)
		} else if err := g.receivePacket(packet, checked.Header); err != nil {
			g.block.RefusePacket(packet, checked.Header, err)
		}
	}
	if len(g.destination.ListDecisions()) > decisionCount && g.block.HasRulesV4() {
		g.current.arrivals = append(g.current.arrivals, &prepared.Arrival)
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
	case ir.IsStorageQuery(packet.Payload) && g.block.HasRulesV5() && !g.block.HasRulesV1():
		return g.destination.ReceiveStorageQuery(packet, header)
	}
	return g.source.ReceiveAcknowledgement(packet, header)
}
