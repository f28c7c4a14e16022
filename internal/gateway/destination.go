package gateway

import "github.com/fallowmere/hopgate/ir"

// destination is the side of a gateway that decides messages and reports their outcomes. Each part depends only on
// those above it.
type destination struct {
	inStreams    inStreamTable
	acknowledger acknowledger
	waiting      waitingTable
	receiver     receiver
}

// destinationState is to destination what sourceState is to source.
type destinationState struct {
	inStreamState
	waitingState
	receiverState
}

// attachDestination connects the parts of the destination to their state and to each other.
func (g *Gateway) attachDestination() {
	context, state := &g.blockContext, &g.state.destinationState
	g.inStreams = inStreamTable{blockContext: context, state: &state.inStreamState, byID: map[ir.Stream]*inStream{}}
	g.acknowledger = acknowledger{blockContext: context, inStreams: &g.inStreams, links: &g.links}
	g.waiting = waitingTable{
		blockContext: context, state: &state.waitingState, inStreams: &g.inStreams, acknowledger: &g.acknowledger,
	}
	g.receiver = receiver{
		blockContext: context, state: &state.receiverState, inStreams: &g.inStreams, acknowledger: &g.acknowledger,
		waiting: &g.waiting, host: &g.host, refusals: &g.refusals, restore: &g.state.Restore,
	}
}
