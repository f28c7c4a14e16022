package gateway

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// maxDeferredAcknowledgementBytes bounds a stream's deferred acknowledgements. One beyond it counts as lost.
const maxDeferredAcknowledgementBytes = 64 << 20

// getDeferredQueue returns the verified acknowledgements that wait for a block's budget. They keep their
// order, because the acknowledgement of a probe implies that all before it have been applied.
func (g *Gateway) getDeferredQueue(stream *outStream) statemachine.Queue {
	return g.store.Queue(fmt.Sprintf("acknowledgements/%d/%s", stream.Stream.Destination, stream.Stream.Application))
}

func (s *outStream) isSettling() bool { return s.DeferredCount > 0 }

// receiveAcknowledgement applies a verified acknowledgement, and defers what exceeds the block's budget.
func (g *Gateway) receiveAcknowledgement(packet *ir.Packet, header *ir.Header) (refusal *ir.Error) {
	if ir.IsResultRelease(packet.Payload) && !g.hasRulesV1() {
		return g.receiveResultRelease(packet, header)
	}
	defer g.work.setClass(g.work.setClass(workSettlement))
	id := ir.Stream{Source: g.config.Ledger, Destination: header.ID.Source, Application: header.ID.Application}
	stream := g.outStreams[id]
	if stream == nil || !stream.isSettling() && !g.work.isSpent() {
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
	defer g.work.setClass(g.work.setClass(workSettlement))
	for index := range g.state.OutStreams {
		stream := collections.GetRotated(g.state.OutStreams, index, g.state.Height)
		for stream.isSettling() && !g.work.isSpent() {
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
	packets, err := ir.DecodeBundle(g.network, queue.Read(queue.First()))
	persist.CheckStored(err)
	packet, isComplete := packets[0], true
	g.work.addWork(hopWork * len(packet.Hops()))
	g.block.batch.AddPacket(packet)
	g.block.batch.Verify()
	_, refusal := g.block.batch.CheckChain(packet, g.config.Ledger)
	if refusal == nil {
		isComplete, refusal = g.applyAcknowledgement(stream, packet)
	}
	if isComplete {
		queue.Release(queue.First() + 1)
		stream.DeferredCount--
		stream.Matched = nil
	}
	if refusal != nil {
		g.refusePacket(packet, &ir.Header{ID: readClaimedID(packet.Header)}, refusal)
	}
}
