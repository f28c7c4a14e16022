package source

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/routegroup"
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
			s.retry.StartAcknowledgement(&stream.GroupedStream, packet.Attempt.Path.Reverse())
		}
		if ranges == nil {
			return true, refusal
		}
		stream.Matched = ranges
	}
	refusal = cmp.Or(s.settleMatched(stream, packet), refusal)
	if isComplete = len(stream.Matched) == 0; isComplete {
		stream.Matched = nil
		s.retry.FinishAcknowledgement(&stream.GroupedStream, packet.Attempt.Path.Reverse(), packet.Attempt.Number)
	}
	s.releaseSettled(stream)
	return isComplete, refusal
}

// settleMatched consumes stream.Matched until the budget is spent. The work must not grow with the ranges'
// lengths, because a hub can repeat an acknowledgement: settled sequences are skipped, and so is a group
// after its policy has refused the path.
func (s *Source) settleMatched(stream *outStream, packet *ir.Packet) (refusal *ir.Error) {
	path := packet.Attempt.Path.Reverse()
	groups, index := slices.Clone(stream.Groups), -1
	releaseDistance := s.getResultReleaseDistance(stream)
	var released []uint64
	defer func() { s.sendResultRelease(stream, released, path) }()
	for ; len(stream.Matched) > 0; stream.Matched = stream.Matched[1:] {
		outcomes := &stream.Matched[0]
		if streamrules.IsDropNotice(s.block, outcomes.Outcome) {
			if s.block.Work.IsSpent() {
				return refusal
			}
			s.retry.ApplyDropNotice(&stream.GroupedStream, *outcomes, path)
			continue
		}
		end := outcomes.First + outcomes.Count
		for sequence := max(outcomes.First, stream.Settled.Watermark+1); sequence < end; {
			if s.block.Work.IsSpent() {
				outcomes.First, outcomes.Count = sequence, end-sequence
				return refusal
			}
			hasSequence := func(group *routegroup.Group) bool { return group.Unsettled.Contains(sequence) }
			if index < 0 || !hasSequence(groups[index]) { // consecutive sequences mostly share a group
				s.block.Work.AddWork(block.StepWork * len(groups))
				index = slices.IndexFunc(groups, hasSequence)
			}
			if index < 0 {
				sequence = routegroup.FindUnsettled(groups, sequence, end)
				continue
			}
			group := groups[index]
			// This needs the group's retry state, which the settlement of its last message clears.
			s.retry.ShareFailover(&stream.GroupedStream, group, path)
			if err := s.settleMessage(stream, group, sequence, outcomes.Outcome, packet); err != nil {
				refusal, groups, index = err, slices.Delete(groups, index, index+1), -1
			}
			if len(outcomes.Result) > 0 && sequence > stream.Settled.Watermark+releaseDistance &&
				stream.Settled.Get(sequence) != 0 {
				released = append(released, sequence)
			}
			s.retry.RecordOutcome(group, sequence, path)
			sequence++
		}
	}
	return refusal
}

// settleMessage applies a matched outcome, unless the message's own policy does not accept the path of
// the acknowledgement.
func (s *Source) settleMessage(
	stream *outStream, group *routegroup.Group, sequence uint64, outcome ir.Outcome, acknowledgement *ir.Packet,
) *ir.Error {
	message := stream.LoadMessage(sequence)
	header := message.DecodeHeader()
	if err := s.block.Batch.CheckPolicy(acknowledgement, &header.Policy); err != nil {
		return err
	}
	if outcome.Verdict == ir.VerdictDeferred {
		s.retry.ApplyDeferralNotice(&stream.GroupedStream, group, message, header.Deadline)
		return nil
	}
	s.retry.RewardRetry(group, message, acknowledgement.Attempt.Number)
	if outcome.Verdict == ir.VerdictUnknown {
		s.retry.SuspendMessage(&stream.GroupedStream, group, sequence)
	} else {
		s.finishMessage(stream, group, message, &header, outcome)
	}
	if outcome.Verdict == ir.VerdictExpired {
		s.retry.AvoidExpiredPath(&stream.GroupedStream, group, message, header.Deadline)
	}
	return nil
}

// finishMessage releases a message and calls its outcome callback.
func (s *Source) finishMessage(
	stream *outStream, group *routegroup.Group, message *backlog.Message, header *ir.Header, outcome ir.Outcome,
) {
	sequence := message.Sequence
	s.trackConflict(stream, sequence, outcome.Verdict)
	stream.Settle(sequence, outcome.Verdict)
	delete(stream.heightCache, sequence)
	group.Remove(sequence)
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
