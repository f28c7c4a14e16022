package gateway

import "github.com/fallowmere/hopgate/ir"

// source is the side of a gateway that saves messages and learns their outcomes. Each part depends only on
// those above it.
type source struct {
	streams     streamTable
	channels    channelTable
	groups      groupTable
	retryBudget retryBudget
	retrier     retrier
	sender      sender
	settler     settler
}

// sourceState has the state of each part of source. Embedding keeps their fields at the top level of the JSON.
type sourceState struct {
	streamState
	channelState
	groupState
	retryBudgetState
	retrierState
	senderState
}

// packetSink puts a source's packets on their first link.
type packetSink interface {
	checkOutbound(link ir.LinkID, kind ir.AttemptKind) *ir.Error
	checkOutboundShare(link ir.LinkID, owner string, size uint64) *ir.Error
	enqueuePacket(packet *ir.Packet)
	enqueueOwnedPacket(packet *ir.Packet, owner string)
}

// attachSource connects the parts of the source to their state and to each other.
func (g *Gateway) attachSource() {
	context, state := &g.blockContext, &g.state.sourceState
	g.streams = streamTable{blockContext: context, state: &state.streamState, byID: map[ir.Stream]*outStream{}}
	g.channels = channelTable{
		blockContext: context, state: &state.channelState, streams: &g.streams, restore: &g.state.Restore,
	}
	g.groups = groupTable{blockContext: context, state: &state.groupState, streams: &g.streams}
	g.retryBudget = retryBudget{blockContext: context, state: &state.retryBudgetState}
	g.retrier = retrier{
		blockContext: context, state: &state.retrierState,
		streams: &g.streams, groups: &g.groups, retryBudget: &g.retryBudget, outboxes: &g.links,
	}
	g.sender = sender{
		blockContext: context, state: &state.senderState,
		streams: &g.streams, channels: &g.channels, groups: &g.groups, retrier: &g.retrier, outboxes: &g.links,
	}
	g.settler = settler{
		blockContext: context, streams: &g.streams, channels: &g.channels, retryBudget: &g.retryBudget,
		retrier: &g.retrier, outboxes: &g.links,
		runCallback: g.host.runCallback, refusePacket: g.refusals.refusePacket,
	}
}
