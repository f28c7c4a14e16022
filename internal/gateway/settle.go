package gateway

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
func (g *Gateway) applyAcknowledgement(stream *outStream, packet *ir.Packet) (isComplete bool, refusal *ir.Error) {
	g.block.Work.AddWork(block.MessageWork + len(packet.Payload))
	if stream == nil || len(stream.Matched) == 0 {
		if !g.storeUnboundDigests(stream, packet) {
			return false, nil
		}
		var ranges []ir.OutcomeRange
		if ranges, refusal = g.matchAcknowledgement(stream, packet); refusal == nil && stream != nil {
			stream.IsUnreachable = false
			// An expiry may have settled the messages already.
			for _, group := range stream.Groups {
				g.confirmCandidate(stream, group, packet.Attempt.Path.Reverse())
				g.selectPendingRoute(stream, group, packet.Attempt.Path.Reverse())
			}
		}
		if ranges == nil {
			return true, refusal
		}
		stream.Matched = ranges
	}
	refusal = cmp.Or(g.settleMatched(stream, packet), refusal)
	if isComplete = len(stream.Matched) == 0; isComplete {
		stream.Matched = nil
		for _, group := range stream.Groups {
			g.confirmPath(stream, group, packet.Attempt.Path.Reverse(), packet.Attempt.Number)
		}
	}
	g.releaseSettled(stream)
	return isComplete, refusal
}

// settleMatched consumes stream.Matched until the budget is spent. The work must not grow with the ranges'
// lengths, because a hub can repeat an acknowledgement: settled sequences are skipped, and so is a group
// after its policy has refused the path.
func (g *Gateway) settleMatched(stream *outStream, packet *ir.Packet) (refusal *ir.Error) {
	path := packet.Attempt.Path.Reverse()
	groups, index := slices.Clone(stream.Groups), -1
	releaseDistance := g.getResultReleaseDistance(stream)
	var released []uint64
	defer func() { g.sendResultRelease(stream, released, path) }()
	for ; len(stream.Matched) > 0; stream.Matched = stream.Matched[1:] {
		outcomes := &stream.Matched[0]
		if streamrules.IsDropNotice(g.block, outcomes.Outcome) {
			if g.block.Work.IsSpent() {
				return refusal
			}
			g.applyDropNotice(stream, *outcomes, path)
			continue
		}
		end := outcomes.First + outcomes.Count
		for sequence := max(outcomes.First, stream.Settled.Watermark+1); sequence < end; {
			if g.block.Work.IsSpent() {
				outcomes.First, outcomes.Count = sequence, end-sequence
				return refusal
			}
			hasSequence := func(group *routeGroup) bool { return group.Unsettled.Contains(sequence) }
			if index < 0 || !hasSequence(groups[index]) { // consecutive sequences mostly share a group
				g.block.Work.AddWork(block.StepWork * len(groups))
				index = slices.IndexFunc(groups, hasSequence)
			}
			if index < 0 {
				sequence = findUnsettled(groups, sequence, end)
				continue
			}
			group := groups[index]
			// This needs the group's retry state, which the settlement of its last message clears.
			g.shareFailover(stream, group, path)
			if err := g.settleMessage(stream, group, sequence, outcomes.Outcome, packet); err != nil {
				refusal, groups, index = err, slices.Delete(groups, index, index+1), -1
			}
			if len(outcomes.Result) > 0 && sequence > stream.Settled.Watermark+releaseDistance &&
				stream.Settled.Get(sequence) != 0 {
				released = append(released, sequence)
			}
			if path == group.Route.Path {
				group.Retry.HighestAcknowledged = max(group.Retry.HighestAcknowledged, sequence)
				group.Retry.AcknowledgedAt = g.block.Time
			}
			if extension := &group.Retry.Extension; path == extension.FailedPath {
				extension.FailedPath = ir.Path{}
			}
			sequence++
		}
	}
	return refusal
}

// findUnsettled returns the lowest sequence of groups in [first, end), or end.
func findUnsettled(groups []*routeGroup, first, end uint64) uint64 {
	for _, group := range groups {
		if next := group.Unsettled.List(first, 1); len(next) > 0 {
			end = min(end, next[0])
		}
	}
	return end
}

// settleMessage applies a matched outcome, unless the message's own policy does not accept the path of
// the acknowledgement.
func (g *Gateway) settleMessage(
	stream *outStream, group *routeGroup, sequence uint64, outcome ir.Outcome, acknowledgement *ir.Packet,
) *ir.Error {
	message := stream.LoadMessage(sequence)
	header := message.DecodeHeader()
	if err := g.block.Batch.CheckPolicy(acknowledgement, &header.Policy); err != nil {
		return err
	}
	if outcome.Verdict == ir.VerdictDeferred {
		g.applyDeferralNotice(stream, group, message, header.Deadline)
		return nil
	}
	if number := group.getLastAttempt(message).Number; number > 1 && acknowledgement.Attempt.Number >= number {
		g.addRetryCredit(group.Owner, message)
	}
	if outcome.Verdict == ir.VerdictUnknown {
		g.suspendMessage(stream, group, sequence)
	} else {
		g.finishMessage(stream, group, message, &header, outcome)
	}
	if outcome.Verdict == ir.VerdictExpired {
		g.avoidExpiredPath(stream, &group.groupKey, message, header.Deadline)
	}
	return nil
}

// finishMessage releases a message and calls its outcome callback.
func (g *Gateway) finishMessage(
	stream *outStream, group *routeGroup, message *backlog.Message, header *ir.Header, outcome ir.Outcome,
) {
	sequence := message.Sequence
	g.trackConflict(stream, sequence, outcome.Verdict)
	stream.Settle(sequence, outcome.Verdict)
	delete(stream.heightCache, sequence)
	group.remove(sequence)
	if header.ChannelSequence > 0 {
		g.settleOrdered(header, outcome.Verdict)
	}
	g.state.BacklogBytes -= message.GetSize()
	g.state.Shares.Backlog.ReleaseBytes(group.Owner, header.ID.Destination, message.GetSize())
	g.block.Totals.Settled++
	g.block.Emit(&event.Event{Kind: event.Settled, ID: header.ID, Verdict: outcome.Verdict})
	g.host.RunOutcome(group.Owner, header, outcome, message.Payload)
}

// releaseSettled frees the settled messages of stream.
func (g *Gateway) releaseSettled(stream *outStream) {
	stream.ReleaseSettled(g.state.Shares.Backlog.GetBound(stream.Stream.Destination, g.state.BacklogBytes))
}
