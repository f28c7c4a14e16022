package gateway

import (
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/links"
	"github.com/fallowmere/hopgate/ir"
)

// applyDelivery accepts a batch, advances the cursor, and forwards or receives each packet, all in
// one state transition. A packet that is refused does not block the link.
func (g *Gateway) applyDelivery(delivery *ir.Delivery, prepared *preparedTransaction) *ir.Error {
	if err := links.CheckSequence(delivery, g.GetCursor(delivery.GetSublinkID())); err != nil {
		return err
	}
	linkState := g.links.getLinkState(delivery.Link)
	linkState.Sublink, linkState.Overlap = delivery.Sublink, delivery.Overlap
	checkpoint := prepared.arrival.Hop.Checkpoint
	rules := g.config.Protocols[linkState.Profile.Link.Protocol]
	if err := rules.CheckDelivery(linkState, checkpoint); err != nil {
		return err
	}
	if err := rules.AcceptDelivery(linkState, checkpoint); err != nil {
		return err
	}
	if linkState.Profile.Link.ChallengeWindow > 0 {
		g.emit(&event.Event{Kind: event.Accepted, Claim: event.NewClaim(delivery.Link, checkpoint)})
	}
	g.links.openInbound(delivery.Link).AcceptBatch(delivery, len(prepared.packets), g.state.Height, g.state.Time)
	if err := prepared.arrival.BodyErr; err != nil {
		g.refusals.logRefusal(g.describeRefusal(delivery, err))
	}
	transitOwner := ledgerOwnerPrefix + linkState.Profile.From.Name
	isLate := delivery.Sublink == ir.LateSublink ||
		g.state.Time.Sub(links.GetEarliestArrival(g.registry, delivery.Link, checkpoint)) >= ir.MinBacklogDelay
	decisionCount := len(g.block.decisions)
	for index, packet := range prepared.arrival.Packets {
		checked := &prepared.packets[index]
		if terminal := checked.terminal; terminal == nil {
			if err := g.links.forwardPacket(packet, checked.transitID, transitOwner, isLate); err != nil {
				g.refusals.refusePacket(packet, &ir.Header{ID: checked.transitID}, err)
			}
		} else if terminal.err != nil {
			g.refusals.refusePacket(packet, &terminal.header, terminal.err)
		} else if err := g.receivePacket(packet, &terminal.header); err != nil {
			g.refusals.refusePacket(packet, &terminal.header, err)
		}
	}
	if len(g.block.decisions) > decisionCount && !g.hasRulesV1() {
		g.block.arrivals = append(g.block.arrivals, &prepared.arrival)
	}
	return nil
}

// receivePacket passes a packet whose whole chain is verified to the part that it is for.
func (g *Gateway) receivePacket(packet *ir.Packet, header *ir.Header) *ir.Error {
	switch {
	case packet.Attempt.Kind != ir.KindAcknowledge:
		return g.receiver.receiveAttempt(packet, header)
	case ir.IsResultRelease(packet.Payload) && !g.hasRulesV1():
		return g.inStreams.receiveResultRelease(packet, header)
	}
	return g.settler.receiveAcknowledgement(packet, header)
}
