package gateway

import (
	"bytes"
	"slices"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// receiveAcknowledgement settles the messages of a verified acknowledgement. It is idempotent.
func (g *Gateway) receiveAcknowledgement(packet *ir.Packet, header *ir.Header) (refusal *ir.Error) {
	stream := g.outStreams[ir.Stream{Source: g.config.Ledger, Destination: header.ID.Source, Application: header.ID.Application}]
	ranges, err := ir.DecodeAcknowledgement(packet.Payload)
	if err != nil {
		return ir.Errorf(ir.CodeMalformed, "acknowledgement: %v", err)
	}
	if stream == nil || slices.ContainsFunc(ranges, func(r ir.OutcomeRange) bool { return r.First+r.Count > stream.messages.Next() }) {
		return ir.Errorf(ir.CodeInvalidOutcome, "the acknowledgement names a message that %s has not saved", g.ledger.Name)
	}
	// The work must not grow with the ranges' lengths, because a hub can repeat an acknowledgement:
	// settled sequences are skipped, and so is a lane after its policy has refused the path.
	path := packet.Attempt.Path.Reverse()
	lanes := slices.Clone(stream.Lanes)
	for _, outcomes := range ranges {
		for sequence, end := max(outcomes.First, stream.Settled.Watermark+1), outcomes.First+outcomes.Count; sequence < end; {
			index := slices.IndexFunc(lanes, func(l *lane) bool { return l.Unsettled.Contains(sequence) })
			if index < 0 {
				sequence = findUnsettled(lanes, sequence, end)
				continue
			}
			l := lanes[index]
			if err := g.settleMessage(stream, l, sequence, outcomes.Outcome, packet); err != nil {
				refusal, lanes = err, slices.Delete(lanes, index, index+1)
			}
			if path == l.Route.Path {
				l.Retry.HighestAcknowledged = max(l.Retry.HighestAcknowledged, sequence)
				l.Retry.AcknowledgedAt = g.state.Time
			}
			sequence++
		}
	}
	for _, l := range stream.Lanes {
		g.confirmPath(stream, l, path, packet.Attempt.Number)
	}
	g.releaseSettled(stream)
	return refusal
}

// findUnsettled returns the lowest sequence of lanes in [first, end), or end.
func findUnsettled(lanes []*lane, first, end uint64) uint64 {
	for _, l := range lanes {
		if next := l.Unsettled.list(first, 1); len(next) > 0 {
			end = min(end, next[0])
		}
	}
	return end
}

// settleMessage releases a message and calls its outcome callback, unless the message's own policy
// does not accept the path of the acknowledgement.
func (g *Gateway) settleMessage(stream *outStream, l *lane, sequence uint64, outcome ir.Outcome, acknowledgement *ir.Packet) *ir.Error {
	message := g.loadMessage(stream, sequence)
	header := message.decodeHeader()
	if err := g.block.batch.CheckPolicy(acknowledgement, &header.Policy); err != nil {
		return err
	}
	if number := l.getLastAttempt(message).Number; number > 1 && acknowledgement.Attempt.Number >= number {
		g.state.RetryBudget.add(retryGain * message.getRetryCost())
	}
	stream.Settled.add(sequence, outcome.Verdict)
	stream.Cancelled.Remove(sequence)
	l.remove(sequence)
	if stream.Requested.CheckedRemove(sequence) {
		g.store.Delete(getMessageKey(prefixLastAttempt, stream.Stream, sequence))
	}
	if sequence < stream.messages.First() {
		g.store.Delete(getMessageKey(prefixStraggler, stream.Stream, sequence))
	}
	if header.ChannelSequence > 0 && !outcome.Verdict.IsExecuted() {
		g.store.Set(getOutChannelKey(&header), encodeFields(closedChannel, 0))
	}
	g.state.BacklogBytes -= message.getSize()
	g.state.Totals.Settled++
	g.emit(&event.Event{Kind: event.Settled, ID: header.ID, Verdict: outcome.Verdict})

	application := g.applications[stream.Stream.Application]
	outcome.Result = bytes.Clone(outcome.Result)
	if _, _, err := g.runHandler(application, 0, func(ctx app.Context) ([]byte, error) {
		return nil, application.handlers.OnOutcome(ctx, g.newMessage(&header, message.payload), outcome)
	}); err != nil {
		g.state.Totals.CallbackErrors++
		g.logRefusal(ir.Refusal{Err: *ir.Errorf(ir.CodeApplicationError, "outcome callback: %v", err), ID: header.ID, Count: 1})
	}
	return nil
}
