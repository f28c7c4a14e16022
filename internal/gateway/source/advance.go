package source

import (
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// maxSkippedRanges bounds a stream's advances. Each stays in memory, and each read of a message passes over all.
const maxSkippedRanges = 1024

// skipTo raises the sequence of the stream's next message to next, unless it is there already.
func (s *Source) skipTo(stream *outStream, next uint64) {
	stream.ConflictSequence = 0
	if first := stream.GetNextSequence(); first < next {
		stream.Settled.AddUnknown(first, next)
		s.block.Emit(&event.Event{Kind: event.Advanced, ID: ir.MessageID{Stream: stream.Stream, Sequence: next}})
	}
}

// getAdvanceLimit returns the highest next sequence that the destination accepts, at the
// latest when that has decided the stream's earlier messages. It is far below the next incarnation's sequences.
func (s *Source) getAdvanceLimit(stream *outStream) uint64 {
	offset, next := s.block.Ledger.Incarnation.GetOffset(), stream.GetNextSequence()
	savedCount := stream.CountSavedAbove(offset)
	limit := max(offset+streamrules.MaxSequenceLead+savedCount, stream.HighestReported+1)
	return max(min(limit, offset+ir.IncarnationSpan/2), next)
}

// recordUnsavedOutcomes notes how far the destination of an acknowledgement has decided sequences that forged
// messages took, so that the stream can be advanced past them.
func (s *Source) recordUnsavedOutcomes(packet *ir.Packet, groups []ir.OutcomeGroup) {
	id := streamrules.ReadClaimedID(packet.Header)
	if !s.block.HasRulesV3() || s.block.Registry.GetApplication(id.Application) == nil {
		return
	}
	stream := s.openOutStream(ir.Stream{Source: s.block.LedgerID, Destination: id.Source, Application: id.Application})
	for _, group := range groups {
		for _, outcomes := range group.Ranges {
			stream.HighestReported = max(stream.HighestReported, outcomes.First+outcomes.Count-1)
		}
	}
}

// AdvanceStream skips sequences of a stream, if client may.
func (s *Source) AdvanceStream(client *registry.Client, advance *ir.AdvanceStream) *ir.Error {
	switch {
	case !client.Administrator:
		return ir.Errorf(ir.CodeUnauthorized, "only an administrator may advance a stream")
	case advance.Destination == s.block.LedgerID || s.block.Registry.GetLedger(advance.Destination) == nil:
		return ir.Errorf(ir.CodeUnknownLedger, "ledger %d is not a destination of %s", advance.Destination,
			s.block.Ledger.Name)
	case advance.Next > streamrules.MaxAdvancedSequence:
		return ir.Errorf(ir.CodeInvalidArgument, "the next sequence is %d, the limit is %d",
			advance.Next, uint64(streamrules.MaxAdvancedSequence))
	}
	if _, err := s.host.GetApplication(advance.Application); err != nil {
		return err
	}
	id := ir.Stream{Source: s.block.LedgerID, Destination: advance.Destination, Application: advance.Application}
	stream := s.openOutStream(id)
	if advance.Next > stream.GetNextSequence() && len(stream.Settled.Unknown) >= maxSkippedRanges {
		return ir.Errorf(ir.CodeTooLarge, "the stream was advanced %d times, which is the limit", maxSkippedRanges)
	}
	s.block.Work.AddWork(len(stream.Settled.Unknown))
	if limit := s.getAdvanceLimit(stream); advance.Next > limit && s.block.HasRulesV3() {
		return ir.Errorf(ir.CodeInvalidArgument, "the next sequence is %d, and %s is known to accept only up to %d",
			advance.Next, s.block.Registry.GetLedgerName(advance.Destination), limit)
	}
	s.skipTo(stream, advance.Next)
	return nil
}
