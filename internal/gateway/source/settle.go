package source

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/ir"
)

// applyAcknowledgement settles the messages of a verified acknowledgement until the budget is spent. Unless
// it is complete then, the stream's next call must have the same packet. stream is nil if it is unknown.
func (s *Source) applyAcknowledgement(stream *outStream, packet *ir.Packet) (isComplete bool, refusal *ir.Error) {
	s.block.Work.AddWork(block.MessageWork + len(packet.Payload))
	if stream == nil || len(stream.Matched) == 0 {
		if !s.storeUnboundDigests(stream, packet) {
			return false, nil
		}
		var ranges []ir.OutcomeRange
		if ranges, refusal = s.matchAcknowledgement(stream, packet); refusal == nil && stream != nil {
			s.scheduler.startAnswer(stream, getAnswer(packet))
		}
		if ranges == nil {
			return true, refusal
		}
		stream.Matched = ranges
	}
	refusal = cmp.Or(s.settleMatched(stream, packet), refusal)
	if isComplete = len(stream.Matched) == 0; isComplete {
		stream.Matched = nil
		s.scheduler.finishAnswer(stream, getAnswer(packet))
	}
	s.releaseSettled(stream)
	return isComplete, refusal
}

// settleMatched consumes stream.Matched until the budget is spent. The work must not grow with the ranges'
// lengths, because a hub can repeat an acknowledgement: settled sequences are skipped, and so is a group
// after its policy has refused the path.
func (s *Source) settleMatched(stream *outStream, packet *ir.Packet) (refusal *ir.Error) {
	path := packet.Attempt.Path.Reverse()
	groups, index := stream.listGroups(), -1
	releaseDistance := s.getResultReleaseDistance(stream)
	var released []uint64
	defer func() { s.sendResultRelease(stream, released, path) }()
	for ; len(stream.Matched) > 0; stream.Matched = stream.Matched[1:] {
		outcomes := &stream.Matched[0]
		if streamrules.IsDropNotice(s.block, outcomes.Outcome) {
			if s.block.Work.IsSpent() {
				return refusal
			}
			if s.scheduler.applyDropRange(stream, *outcomes, path) {
				continue
			}
		}
		end := outcomes.First + outcomes.Count
		for sequence := max(outcomes.First, stream.Settled.Watermark+1); sequence < end; {
			if s.block.Work.IsSpent() {
				outcomes.First, outcomes.Count = sequence, end-sequence
				return refusal
			}
			hasSequence := func(g group) bool { return g.Unsettled.Contains(sequence) }
			if index < 0 || !hasSequence(groups[index]) { // consecutive sequences mostly share a group
				s.block.Work.AddWork(block.StepWork * len(groups))
				index = slices.IndexFunc(groups, hasSequence)
			}
			if index < 0 {
				sequence = findUnsettled(groups, sequence, end)
				continue
			}
			if err := s.scheduler.applyOutcome(stream, groups[index], sequence, outcomes.Outcome, packet); err != nil {
				refusal, groups, index = err, slices.Delete(groups, index, index+1), -1
			}
			if len(outcomes.Result) > 0 && sequence > stream.Settled.Watermark+releaseDistance &&
				stream.Settled.Get(sequence) != 0 {
				released = append(released, sequence)
			}
			sequence++
		}
	}
	return refusal
}

// finishMessage releases a message and calls its outcome callback.
func (s *Source) finishMessage(
	stream *outStream, group group, message *backlog.Message, header *ir.Header, outcome ir.Outcome,
) {
	sequence := message.Sequence
	s.trackConflict(stream, sequence, outcome.Verdict)
	stream.Settle(sequence, outcome.Verdict)
	delete(stream.heightCache, sequence)
	s.scheduler.removeMessage(group, sequence)
	if header.ChannelSequence > 0 {
		s.settleOrdered(header, outcome.Verdict)
	}
	s.state.BacklogBytes -= message.GetSize()
	s.shares.Backlog.ReleaseBytes(group.Owner, header.ID.Destination, message.GetSize())
	s.block.Totals.Settled++
	s.block.Emit(&event.Event{Kind: event.Settled, ID: header.ID, Verdict: outcome.Verdict})
	s.logOutcome(stream, header, group.GetCaller(header.ID.Application), outcome)
	s.host.RunOutcome(group.Owner, header, outcome, message.Payload)
}

// releaseSettled frees the settled messages of stream.
func (s *Source) releaseSettled(stream *outStream) {
	stream.ReleaseSettled(s.shares.Backlog.GetBound(stream.Stream.Destination, s.state.BacklogBytes))
}
