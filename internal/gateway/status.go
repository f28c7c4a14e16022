package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/routegroup"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

// GetSourceStatus implements inspect.Gateway.
func (g *Gateway) GetSourceStatus(id ir.MessageID) (inspect.SourceStatus, *ir.Error) {
	stream, err := g.findOutStream(id)
	if err != nil {
		return inspect.SourceStatus{}, err
	}
	if verdict := stream.Settled.Get(id.Sequence); verdict != 0 {
		digest, _ := g.findSentDigest(stream, id.Sequence)
		return inspect.SourceStatus{
			Header: ir.Header{ID: id}, Verdict: verdict, Digest: digest,
			IsResolved: stream.Resolved.Contains(id.Sequence), SavedAfter: stream.findRestartBefore(id.Sequence),
		}, nil
	}
	return g.describeUnsettled(stream, stream.FindGroup(id.Sequence), id.Sequence), nil
}

func (g *Gateway) describeUnsettled(stream *outStream, group *routegroup.Group, sequence uint64) inspect.SourceStatus {
	message := stream.LoadMessage(sequence)
	status := inspect.SourceStatus{
		Header: message.DecodeHeader(), Attempts: []inspect.AttemptStatus{message.First},
		PayloadSize: len(message.Payload), Cancelling: stream.Cancelled.Contains(sequence),
	}
	if header := &status.Header; header.ChannelSequence > 1 {
		channel := g.loadOutChannel(stream.Stream, header.Sender, header.Channel)
		if channel.isClosed() && 0 < channel.last && channel.last < sequence {
			// The source cancels such a message by itself: see cancelAfterFailure.
			status.ChannelClosedBy, status.Cancelling = channel.last, false
		}
	}
	status.Caller = group.GetCaller(stream.Stream.Application)
	status.Cursor = inspect.UnsettledCursor{Height: message.First.Height, ID: status.Header.ID}
	status.Digest, _ = g.findSentDigest(stream, sequence)
	status.NeedsResolution, status.IsDeferred = group.NeedsResolution, group.IsDeferred()
	last := group.GetLastAttempt(message)
	if requested := stream.LoadRequestedAttempt(sequence); requested.Time >= last.Time {
		last = requested
	}
	if last.Number > 1 {
		last.Kind = stream.GetAttemptKind(sequence, last.Path)
		status.Attempts = append(status.Attempts, last)
	}
	status.ExpectedBy = last.Time.Add(routing.GetFloor(g.block.Registry, last.Path))
	status.SettleBy = last.Time.Add(g.retry.GetRoundTrip(&stream.GroupedStream, last.Path) + g.block.Ledger.FinalityDelay)
	status.OverdueAt = message.First.Time.Add(g.retry.GetRoundTrip(&stream.GroupedStream, message.First.Path) + g.block.Ledger.FinalityDelay)
	if group.NoPath != nil {
		status.NoPath = group.NoPath.Detail
	}
	return status
}

// IsSettlementTrue reports whether the settled messages prove claimed, which is a source's status.
func (g *Gateway) IsSettlementTrue(claimed ir.Status) bool {
	stream, sequence := g.outStreams[claimed.ID.Stream], claimed.ID.Sequence
	return stream != nil && stream.Settled.Get(sequence) == claimed.Verdict && !stream.Resolved.Contains(sequence)
}
