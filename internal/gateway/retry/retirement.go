package retry

import (
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// getPhase returns the highest phase of the stream's two ends.
func (s *Scheduler) getPhase(stream *Stream) registry.Phase {
	return s.block.Registry.GetPhase(stream.id.Source, stream.id.Destination)
}

// isEndedByRetirement reports whether the phase of one of the stream's ends takes every message out of group.
func (s *Scheduler) isEndedByRetirement(stream *Stream, group *Group) bool {
	phase := s.getPhase(stream)
	return !group.NeedsResolution &&
		(phase == registry.PhaseRetired || phase == registry.PhaseCancelling && !group.IsSettlement)
}

// endMessages takes messages out of a group for which isEndedByRetirement holds, until the block's budget is spent.
// While the ends still have their settlement link, the destination answers with the outcome that it has, or cancels
// the message. Afterwards nothing can tell whether the message has executed.
func (s *Scheduler) endMessages(stream *Stream, group *Group) {
	for _, sequence := range group.Unsettled.List(0, maxSweepLength) {
		if s.block.Work.IsSpent() {
			return
		}
		s.block.Work.AddWork(block.KeyWork)
		if s.getPhase(stream) == registry.PhaseRetired {
			s.SuspendMessage(stream, group, sequence)
			s.block.Emit(&event.Event{Kind: event.OutcomeUnknown, ID: ir.MessageID{Stream: stream.id, Sequence: sequence}})
		} else {
			s.queueSettlement(stream, group, sequence, group.findFlight(sequence).Attempt)
			group.Remove(sequence)
		}
	}
}
