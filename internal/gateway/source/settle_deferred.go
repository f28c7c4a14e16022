package source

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
func (s *Source) getDeferredQueue(stream *outStream) statemachine.Queue {
	return s.block.Store.Queue(fmt.Sprintf("acknowledgements/%d/%s", stream.Stream.Destination,
		stream.Stream.Application))
}

// ReceiveAcknowledgement applies a verified acknowledgement, and defers what exceeds the block's budget.
func (s *Source) ReceiveAcknowledgement(packet *ir.Packet, header *ir.Header) (refusal *ir.Error) {
	defer s.block.Work.SetClass(s.block.Work.SetClass(block.WorkSettlement))
	id := ir.Stream{Source: s.block.LedgerID, Destination: header.ID.Source, Application: header.ID.Application}
	stream := s.outStreams.Get(id)
	if stream == nil || !stream.IsSettling() && !s.block.Work.IsSpent() {
		var isComplete bool
		if isComplete, refusal = s.applyAcknowledgement(stream, packet); isComplete {
			return refusal
		}
	}
	queue := s.getDeferredQueue(stream)
	if queue.Size() >= maxDeferredAcknowledgementBytes {
		return ir.Errorf(ir.CodeBacklogFull,
			"%d bytes of the stream's acknowledgements wait to be applied; its messages will be retried", queue.Size())
	}
	queue.Append(ir.EncodeBundle([]*ir.Packet{packet}))
	stream.DeferredCount++
	return refusal
}

// ContinueSettlement spends the rest of the block's budgets on deferred acknowledgements and on spilling.
func (s *Source) ContinueSettlement() {
	defer s.block.Work.SetClass(s.block.Work.SetClass(block.WorkSettlement))
	for index := range s.state.OutStreams {
		stream := collections.GetRotated(s.state.OutStreams, index, s.block.Height)
		for stream.IsSettling() && !s.block.Work.IsSpent() {
			s.applyDeferredAcknowledgement(stream)
		}
		if stream.IsSpilling {
			s.releaseSettled(stream)
		}
	}
}

// applyDeferredAcknowledgement continues the oldest one. It checks the chain again, because a key may
// have been revoked since.
func (s *Source) applyDeferredAcknowledgement(stream *outStream) {
	queue := s.getDeferredQueue(stream)
	packets, err := ir.DecodeBundle(s.block.Network, queue.Read(queue.First()))
	persist.CheckStored(err)
	packet, isComplete := packets[0], true
	s.block.Work.AddWork(block.HopWork * len(packet.Hops()))
	s.block.Batch.AddVerifiedPacket(packet)
	_, refusal := s.block.Batch.CheckChain(packet, s.block.LedgerID)
	if refusal == nil {
		isComplete, refusal = s.applyAcknowledgement(stream, packet)
	}
	if isComplete {
		queue.Release(queue.First() + 1)
		stream.DeferredCount--
		stream.Matched = nil
	}
	if refusal != nil {
		s.block.RefusePacket(packet, &ir.Header{ID: streamrules.ReadClaimedID(packet.Header)}, refusal)
	}
}
