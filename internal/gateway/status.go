package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/persist"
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
	return g.describeUnsettled(stream, stream.findGroup(id.Sequence), id.Sequence), nil
}

func (g *Gateway) describeUnsettled(stream *outStream, group *routeGroup, sequence uint64) inspect.SourceStatus {
	message := g.loadMessage(stream, sequence)
	status := inspect.SourceStatus{
		Header: message.decodeHeader(), Attempts: []inspect.AttemptStatus{message.first},
		PayloadSize: len(message.payload), Cancelling: stream.Cancelled.Contains(sequence),
	}
	if header := &status.Header; header.ChannelSequence > 1 {
		channel := g.loadOutChannel(stream.Stream, header.Sender, header.Channel)
		if channel.isClosed() && 0 < channel.last && channel.last < sequence {
			// The source cancels such a message by itself: see cancelAfterFailure.
			status.ChannelClosedBy, status.Cancelling = channel.last, false
		}
	}
	status.Caller = group.getCaller(stream)
	status.Cursor = inspect.UnsettledCursor{Height: message.first.Height, ID: status.Header.ID}
	status.Digest, _ = g.findSentDigest(stream, sequence)
	status.NeedsResolution, status.IsDeferred = group.NeedsResolution, group.isDeferred()
	last := group.getLastAttempt(message)
	if requested := g.loadRequestedAttempt(stream, sequence); requested.Time >= last.Time {
		last = requested
	}
	if last.Number > 1 {
		last.Kind = stream.getAttemptKind(sequence, last.Path)
		status.Attempts = append(status.Attempts, last)
	}
	status.ExpectedBy = last.Time.Add(routing.GetFloor(g.block.Registry, last.Path))
	status.SettleBy = last.Time.Add(g.getRoundTrip(stream, last.Path) + g.block.Ledger.FinalityDelay)
	status.OverdueAt = message.first.Time.Add(g.getRoundTrip(stream, message.first.Path) + g.block.Ledger.FinalityDelay)
	if group.NoPath != nil {
		status.NoPath = group.NoPath.Detail
	}
	return status
}

// LocateDecision implements inspect.Gateway.
func (g *Gateway) LocateDecision(id ir.MessageID, position uint64) inspect.Candidate {
	candidate := inspect.Candidate{ID: id, Registry: g.block.Registry}
	stream, status := g.inStreams[id.Stream], &candidate.Status
	if stream == nil || stream.Decided.Get(id.Sequence) == 0 {
		status.RestoreErr = g.restore.CheckSourceRestored(id.Source)
	}
	if stream == nil {
		return candidate
	}
	status.HighestDecided = max(stream.HighestDecided, stream.Decided.Watermark)
	status.Outcome = g.loadOutcome(stream, id.Sequence)
	if status.Outcome.Verdict == 0 {
		g.describeWaiting(stream, id.Sequence, status)
		return candidate
	}
	acknowledged, digest := g.loadBoundOutcome(stream, id.Sequence)
	status.RetainedDigest, status.IsReleased = digest, acknowledged.Verdict == ir.VerdictUnknown
	status.IsUnbound = stream.Unbound.Contains(id.Sequence)
	status.IsSkipped = status.Outcome.Verdict == ir.VerdictUnknown && !g.restore.IsInUnknownRange(id)
	var historyIndex uint64
	if historyIndex, candidate.NextPosition = g.findSpan(stream, id.Sequence, position); historyIndex > 0 {
		candidate.History = g.history.LocateLog(inspect.LogHistory, g.restore.GetLogOffset()+historyIndex-1, 0)
	}
	return candidate
}

func (g *Gateway) findDecision(id ir.MessageID) *inspect.Decision {
	decision, err := inspect.FindDecision(func(position uint64) (inspect.Candidate, *ir.Error) {
		candidate := g.LocateDecision(id, position)
		persist.CheckStored(candidate.History.Load())
		return candidate, nil
	})
	if err != nil {
		persist.CheckStored(err)
	}
	return &decision
}

// GetDestinationStatus implements inspect.Gateway.
func (g *Gateway) GetDestinationStatus(id ir.MessageID) inspect.DestinationStatus {
	return g.findDecision(id).Status
}

// BuildProof implements inspect.Gateway.
func (g *Gateway) BuildProof(id ir.MessageID) (*ir.Proof, *ir.Error) {
	return g.findDecision(id).BuildProof(ir.Hash{})
}
