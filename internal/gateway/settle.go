package gateway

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
func (g *Gateway) applyAcknowledgement(stream *outStream, packet *ir.Packet) (isComplete bool, refusal *ir.Error) {
	g.block.Work.AddWork(block.MessageWork + len(packet.Payload))
	if stream == nil || len(stream.Matched) == 0 {
		if !g.storeUnboundDigests(stream, packet) {
			return false, nil
		}
		var ranges []ir.OutcomeRange
		if ranges, refusal = g.matchAcknowledgement(stream, packet); refusal == nil && stream != nil {
			g.retry.StartAcknowledgement(&stream.GroupedStream, packet.Attempt.Path.Reverse())
		}
		if ranges == nil {
			return true, refusal
		}
		stream.Matched = ranges
	}
	refusal = cmp.Or(g.settleMatched(stream, packet), refusal)
	if isComplete = len(stream.Matched) == 0; isComplete {
		stream.Matched = nil
		g.retry.FinishAcknowledgement(&stream.GroupedStream, packet.Attempt.Path.Reverse(), packet.Attempt.Number)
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
			g.retry.ApplyDropNotice(&stream.GroupedStream, *outcomes, path)
			continue
		}
		end := outcomes.First + outcomes.Count
		for sequence := max(outcomes.First, stream.Settled.Watermark+1); sequence < end; {
			if g.block.Work.IsSpent() {
				outcomes.First, outcomes.Count = sequence, end-sequence
				return refusal
			}
			hasSequence := func(group *routegroup.Group) bool { return group.Unsettled.Contains(sequence) }
			if index < 0 || !hasSequence(groups[index]) { // consecutive sequences mostly share a group
				g.block.Work.AddWork(block.StepWork * len(groups))
				index = slices.IndexFunc(groups, hasSequence)
			}
			if index < 0 {
				sequence = routegroup.FindUnsettled(groups, sequence, end)
				continue
			}
			group := groups[index]
			// This needs the group's retry state, which the settlement of its last message clears.
			g.retry.ShareFailover(&stream.GroupedStream, group, path)
			if err := g.settleMessage(stream, group, sequence, outcomes.Outcome, packet); err != nil {
				refusal, groups, index = err, slices.Delete(groups, index, index+1), -1
			}
			if len(outcomes.Result) > 0 && sequence > stream.Settled.Watermark+releaseDistance &&
				stream.Settled.Get(sequence) != 0 {
				released = append(released, sequence)
			}
			g.retry.RecordOutcome(group, sequence, path)
			sequence++
		}
	}
	return refusal
}

// settleMessage applies a matched outcome, unless the message's own policy does not accept the path of
// the acknowledgement.
func (g *Gateway) settleMessage(
	stream *outStream, group *routegroup.Group, sequence uint64, outcome ir.Outcome, acknowledgement *ir.Packet,
) *ir.Error {
	message := stream.LoadMessage(sequence)
	header := message.DecodeHeader()
	if err := g.block.Batch.CheckPolicy(acknowledgement, &header.Policy); err != nil {
		return err
	}
	if outcome.Verdict == ir.VerdictDeferred {
		g.retry.ApplyDeferralNotice(&stream.GroupedStream, group, message, header.Deadline)
		return nil
	}
	g.retry.RewardRetry(group, message, acknowledgement.Attempt.Number)
	if outcome.Verdict == ir.VerdictUnknown {
		g.retry.SuspendMessage(&stream.GroupedStream, group, sequence)
	} else {
		g.finishMessage(stream, group, message, &header, outcome)
	}
	if outcome.Verdict == ir.VerdictExpired {
		g.retry.AvoidExpiredPath(&stream.GroupedStream, group, message, header.Deadline)
	}
	return nil
}

// finishMessage releases a message and calls its outcome callback.
func (g *Gateway) finishMessage(
	stream *outStream, group *routegroup.Group, message *backlog.Message, header *ir.Header, outcome ir.Outcome,
) {
	sequence := message.Sequence
	g.trackConflict(stream, sequence, outcome.Verdict)
	stream.Settle(sequence, outcome.Verdict)
	delete(stream.heightCache, sequence)
	group.Remove(sequence)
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
