package gateway

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// maxDeferredAcknowledgementBytes bounds a stream's deferred acknowledgements. One beyond it counts as lost.
const maxDeferredAcknowledgementBytes = 64 << 20

// getDeferredQueue returns the verified acknowledgements that wait for a block's budget. They keep their
// order, because the acknowledgement of a probe implies that all before it have been applied.
func (g *Gateway) getDeferredQueue(stream *outStream) statemachine.Queue {
	return g.block.Store.Queue(fmt.Sprintf("acknowledgements/%d/%s", stream.Stream.Destination, stream.Stream.Application))
}

// receiveAcknowledgement applies a verified acknowledgement, and defers what exceeds the block's budget.
func (g *Gateway) receiveAcknowledgement(packet *ir.Packet, header *ir.Header) (refusal *ir.Error) {
	defer g.block.Work.SetClass(g.block.Work.SetClass(block.WorkSettlement))
	id := ir.Stream{Source: g.block.LedgerID, Destination: header.ID.Source, Application: header.ID.Application}
	stream := g.outStreams[id]
	if stream == nil || !stream.IsSettling() && !g.block.Work.IsSpent() {
		var isComplete bool
		if isComplete, refusal = g.applyAcknowledgement(stream, packet); isComplete {
			return refusal
		}
	}
	queue := g.getDeferredQueue(stream)
	if queue.Size() >= maxDeferredAcknowledgementBytes {
		return ir.Errorf(ir.CodeBacklogFull,
			"%d bytes of the stream's acknowledgements wait to be applied; its messages will be retried", queue.Size())
	}
	queue.Append(ir.EncodeBundle([]*ir.Packet{packet}))
	stream.DeferredCount++
	return refusal
}

// continueSettlement spends the rest of the block's budgets on deferred acknowledgements and on spilling.
func (g *Gateway) continueSettlement() {
	defer g.block.Work.SetClass(g.block.Work.SetClass(block.WorkSettlement))
	for index := range g.state.OutStreams {
		stream := collections.GetRotated(g.state.OutStreams, index, g.block.Height)
		for stream.IsSettling() && !g.block.Work.IsSpent() {
			g.applyDeferredAcknowledgement(stream)
		}
		if stream.IsSpilling {
			g.releaseSettled(stream)
		}
	}
}

// applyDeferredAcknowledgement continues the oldest one. It checks the chain again, because a key may
// have been revoked since.
func (g *Gateway) applyDeferredAcknowledgement(stream *outStream) {
	queue := g.getDeferredQueue(stream)
	packets, err := ir.DecodeBundle(g.block.Network, queue.Read(queue.First()))
	persist.CheckStored(err)
	packet, isComplete := packets[0], true
	g.block.Work.AddWork(block.HopWork * len(packet.Hops()))
	g.block.Batch.AddPacket(packet)
	g.block.Batch.Verify()
	_, refusal := g.block.Batch.CheckChain(packet, g.block.LedgerID)
	if refusal == nil {
		isComplete, refusal = g.applyAcknowledgement(stream, packet)
	}
	if isComplete {
		queue.Release(queue.First() + 1)
		stream.DeferredCount--
		stream.Matched = nil
	}
	if refusal != nil {
		g.block.RefusePacket(packet, &ir.Header{ID: streamrules.ReadClaimedID(packet.Header)}, refusal)
	}
}
