package gateway

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// settler applies verified acknowledgements. It is the only part that ends a message, and does so once.
// Its progress is kept in each outStream.
type settler struct {
	*blockContext
	streams     *streamTable
	channels    *channelTable
	retryBudget *retryBudget
	retrier     *retrier
	outboxes    packetSink

	runCallback  func(*callback) bool
	refusePacket func(*ir.Packet, *ir.Header, *ir.Error)
	// callback is the memory of the argument of runCallback. Callbacks never nest.
	callback callback
}

// applyAcknowledgement settles the messages of a verified acknowledgement until the budget is spent. Unless
// it is complete then, the stream's next call must have the same packet. stream is nil if it is unknown.
func (s *settler) applyAcknowledgement(stream *outStream, packet *ir.Packet) (isComplete bool, refusal *ir.Error) {
	s.work.addWork(messageWork + len(packet.Payload))
	if stream == nil || len(stream.Matched) == 0 {
		if !s.storeUnboundDigests(stream, packet) {
			return false, nil
		}
		var ranges []ir.OutcomeRange
		if ranges, refusal = s.matchAcknowledgement(stream, packet); ranges == nil {
			return true, refusal
		}
		stream.Matched = ranges
	}
	refusal = cmp.Or(s.settleMatched(stream, packet), refusal)
	if isComplete = len(stream.Matched) == 0; isComplete {
		stream.Matched = nil
		for _, group := range stream.Groups {
			s.retrier.confirmPath(stream, group, packet.Attempt.Path.Reverse(), packet.Attempt.Number)
		}
	}
	s.streams.releaseSettled(stream)
	return isComplete, refusal
}

// settleMatched consumes stream.Matched until the budget is spent. The work must not grow with the ranges'
// lengths, because a hub can repeat an acknowledgement: settled sequences are skipped, and so is a group
// after its policy has refused the path.
func (s *settler) settleMatched(stream *outStream, packet *ir.Packet) (refusal *ir.Error) {
	path := packet.Attempt.Path.Reverse()
	groups, index := slices.Clone(stream.Groups), -1
	releaseDistance := s.getResultReleaseDistance(stream)
	var released []uint64
	defer func() { s.sendResultRelease(stream, released, path) }()
	for ; len(stream.Matched) > 0; stream.Matched = stream.Matched[1:] {
		outcomes := &stream.Matched[0]
		end := outcomes.First + outcomes.Count
		for sequence := max(outcomes.First, stream.Settled.Watermark+1); sequence < end; {
			if s.work.isSpent() {
				outcomes.First, outcomes.Count = sequence, end-sequence
				return refusal
			}
			hasSequence := func(group *routeGroup) bool { return group.Unsettled.Contains(sequence) }
			if index < 0 || !hasSequence(groups[index]) { // consecutive sequences mostly share a group
				s.work.addWork(stepWork * len(groups))
				index = slices.IndexFunc(groups, hasSequence)
			}
			if index < 0 {
				sequence = findUnsettled(groups, sequence, end)
				continue
			}
			group := groups[index]
			if err := s.settleMessage(stream, group, sequence, outcomes.Outcome, packet); err != nil {
				refusal, groups, index = err, slices.Delete(groups, index, index+1), -1
			}
			if len(outcomes.Result) > 0 && sequence > stream.Settled.Watermark+releaseDistance &&
				stream.Settled.get(sequence) != 0 {
				released = append(released, sequence)
			}
			if path == group.Route.Path {
				group.Retry.HighestAcknowledged = max(group.Retry.HighestAcknowledged, sequence)
				group.Retry.AcknowledgedAt = s.head.Time
			}
			sequence++
		}
	}
	return refusal
}

// findUnsettled returns the lowest sequence of groups in [first, end), or end.
func findUnsettled(groups []*routeGroup, first, end uint64) uint64 {
	for _, group := range groups {
		if next := group.Unsettled.list(first, 1); len(next) > 0 {
			end = min(end, next[0])
		}
	}
	return end
}

// settleMessage applies a matched outcome, unless the message's own policy does not accept the path of
// the acknowledgement.
func (s *settler) settleMessage(
	stream *outStream, group *routeGroup, sequence uint64, outcome ir.Outcome, acknowledgement *ir.Packet,
) *ir.Error {
	message := s.streams.loadMessage(stream, sequence)
	header := message.decodeHeader()
	if err := s.block.batch.CheckPolicy(acknowledgement, &header.Policy); err != nil {
		return err
	}
	if outcome.Verdict == ir.VerdictDeferred {
		s.retrier.applyDeferralNotice(stream, group, message, header.Deadline)
		return nil
	}
	if number := group.getLastAttempt(message).Number; number > 1 && acknowledgement.Attempt.Number >= number {
		s.retryBudget.addRetryCredit(group.Owner, message)
	}
	if outcome.Verdict == ir.VerdictUnknown {
		s.suspendMessage(stream, group, sequence)
	} else {
		s.finishMessage(stream, group, message, &header, outcome)
	}
	return nil
}

// finishMessage releases a message and calls its outcome callback.
func (s *settler) finishMessage(
	stream *outStream, group *routeGroup, message *savedMessage, header *ir.Header, outcome ir.Outcome,
) {
	sequence := message.sequence
	s.trackConflict(stream, sequence, outcome.Verdict)
	stream.Settled.add(sequence, outcome.Verdict)
	stream.Cancelled.Remove(sequence)
	group.remove(sequence)
	if stream.Requested.CheckedRemove(sequence) {
		s.store.Delete(getMessageKey(prefixLastAttempt, stream.Stream, sequence))
	}
	if sequence < stream.messages.First() {
		s.store.Delete(getMessageKey(prefixSpilled, stream.Stream, sequence))
	}
	if header.ChannelSequence > 0 {
		s.channels.settleOrdered(header, outcome.Verdict)
	}
	s.streams.state.BacklogBytes -= message.getSize()
	s.streams.state.BacklogShares.releaseBytes(group.Owner, header.ID.Destination, message.getSize())
	s.head.Totals.Settled++
	s.emit(&event.Event{Kind: event.Settled, ID: header.ID, Verdict: outcome.Verdict})
	s.callback = callback{owner: group.Owner, header: *header, outcome: outcome, payload: message.payload}
	s.runCallback(&s.callback)
}
