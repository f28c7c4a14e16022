package gateway

import (
	"fmt"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// maxDeferredAcknowledgementBytes bounds a stream's deferred acknowledgements. One beyond it counts as lost.
const maxDeferredAcknowledgementBytes = 64 << 20

// getDeferredQueue returns the verified acknowledgements that wait for a block's budget. They keep their
// order, because the acknowledgement of a probe implies that all before it have been applied.
func (s *settler) getDeferredQueue(stream *outStream) statemachine.Queue {
	return s.store.Queue(fmt.Sprintf("acknowledgements/%d/%s", stream.Stream.Destination, stream.Stream.Application))
}

func (s *outStream) isSettling() bool { return s.DeferredCount > 0 }

// receiveAcknowledgement applies a verified acknowledgement, and defers what exceeds the block's budget.
func (s *settler) receiveAcknowledgement(packet *ir.Packet, header *ir.Header) (refusal *ir.Error) {
	defer s.work.setClass(s.work.setClass(workSettlement))
	id := ir.Stream{Source: s.head.Ledger, Destination: header.ID.Source, Application: header.ID.Application}
	stream := s.streams.byID[id]
	if stream == nil || !stream.isSettling() && !s.work.isSpent() {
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

// continueSettlement spends the rest of the block's budgets on deferred acknowledgements and on spilling.
func (s *settler) continueSettlement() {
	defer s.work.setClass(s.work.setClass(workSettlement))
	for index := range s.streams.state.OutStreams {
		stream := getRotated(s.streams.state.OutStreams, index, s.head.Height)
		for stream.isSettling() && !s.work.isSpent() {
			s.applyDeferredAcknowledgement(stream)
		}
		if stream.IsSpilling {
			s.streams.releaseSettled(stream)
		}
	}
}

// applyDeferredAcknowledgement continues the oldest one. It checks the chain again, because a key may
// have been revoked since.
func (s *settler) applyDeferredAcknowledgement(stream *outStream) {
	queue := s.getDeferredQueue(stream)
	packets, err := ir.DecodeBundle(s.network, queue.Read(queue.First()))
	checkStored(err)
	packet, isComplete := packets[0], true
	s.work.addWork(hopWork * len(packet.Hops()))
	s.block.batch.AddVerifiedPacket(packet)
	_, refusal := s.block.batch.CheckChain(packet, s.head.Ledger)
	if refusal == nil {
		isComplete, refusal = s.applyAcknowledgement(stream, packet)
	}
	if isComplete {
		queue.Release(queue.First() + 1)
		stream.DeferredCount--
		stream.Matched = nil
	}
	if refusal != nil {
		s.refusePacket(packet, &ir.Header{ID: readClaimedID(packet.Header)}, refusal)
	}
}
