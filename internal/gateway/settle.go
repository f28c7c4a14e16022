package gateway

import (
	"slices"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// receiveAcknowledgement settles the messages of a verified acknowledgement. It is idempotent.
func (g *Gateway) receiveAcknowledgement(packet *ir.Packet, header *ir.Header) (refusal *ir.Error) {
	stream := g.outStreams[ir.Stream{Source: g.config.Ledger, Destination: header.ID.Source, Application: header.ID.Application}]
	ranges, refusal := g.matchAcknowledgement(stream, packet)
	if ranges == nil {
		return refusal
	}
	// The work must not grow with the ranges' lengths, because a hub can repeat an acknowledgement:
	// settled sequences are skipped, and so is a group after its policy has refused the path.
	path := packet.Attempt.Path.Reverse()
	groups := slices.Clone(stream.Groups)
	for _, outcomes := range ranges {
		for sequence, end := max(outcomes.First, stream.Settled.Watermark+1), outcomes.First+outcomes.Count; sequence < end; {
			index := slices.IndexFunc(groups, func(group *routeGroup) bool { return group.Unsettled.Contains(sequence) })
			if index < 0 {
				sequence = findUnsettled(groups, sequence, end)
				continue
			}
			group := groups[index]
			if err := g.settleMessage(stream, group, sequence, outcomes.Outcome, packet); err != nil {
				refusal, groups = err, slices.Delete(groups, index, index+1)
			}
			if path == group.Route.Path {
				group.Retry.HighestAcknowledged = max(group.Retry.HighestAcknowledged, sequence)
				group.Retry.AcknowledgedAt = g.state.Time
			}
			sequence++
		}
	}
	for _, group := range stream.Groups {
		g.confirmPath(stream, group, path, packet.Attempt.Number)
	}
	g.releaseSettled(stream)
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
func (g *Gateway) settleMessage(stream *outStream, group *routeGroup, sequence uint64, outcome ir.Outcome, acknowledgement *ir.Packet) *ir.Error {
	message := g.loadMessage(stream, sequence)
	header := message.decodeHeader()
	if err := g.block.batch.CheckPolicy(acknowledgement, &header.Policy); err != nil {
		return err
	}
	if number := group.getLastAttempt(message).Number; number > 1 && acknowledgement.Attempt.Number >= number {
		g.state.RetryBudget.add(retryGain * message.getRetryCost())
	}
	if outcome.Verdict == ir.VerdictUnknown {
		g.suspendMessage(stream, group, sequence)
	} else {
		g.finishMessage(stream, group, message, &header, outcome)
	}
	return nil
}

// finishMessage releases a message and calls its outcome callback.
func (g *Gateway) finishMessage(
	stream *outStream, group *routeGroup, message *savedMessage, header *ir.Header, outcome ir.Outcome,
) {
	sequence := message.sequence
	g.trackConflict(stream, sequence, outcome.Verdict)
	stream.Settled.add(sequence, outcome.Verdict)
	stream.Cancelled.Remove(sequence)
	group.remove(sequence)
	if stream.Requested.CheckedRemove(sequence) {
		g.store.Delete(getMessageKey(prefixLastAttempt, stream.Stream, sequence))
	}
	if sequence < stream.messages.First() {
		g.store.Delete(getMessageKey(prefixSpilled, stream.Stream, sequence))
	}
	if header.ChannelSequence > 0 {
		g.settleOrdered(header, outcome.Verdict)
	}
	g.state.BacklogBytes -= message.getSize()
	g.state.Totals.Settled++
	g.emit(&event.Event{Kind: event.Settled, ID: header.ID, Verdict: outcome.Verdict})
	g.runCallback(&callback{header: *header, outcome: outcome, payload: message.payload})
}
