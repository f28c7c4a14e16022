package gateway

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

// GetSourceStatus implements inspect.Gateway.
func (g *Gateway) GetSourceStatus(id ir.MessageID) (inspect.SourceStatus, *ir.Error) {
	stream, err := g.streams.findOutStream(id)
	if err != nil {
		return inspect.SourceStatus{}, err
	}
	if verdict := stream.Settled.get(id.Sequence); verdict != 0 {
		digest, _ := g.streams.findSentDigest(stream, id.Sequence)
		return inspect.SourceStatus{
			Header: ir.Header{ID: id}, Verdict: verdict, Digest: digest,
			IsResolved: stream.Resolved.Contains(id.Sequence),
		}, nil
	}
	return g.describeUnsettled(stream, stream.findGroup(id.Sequence), id.Sequence), nil
}

func (g *Gateway) describeUnsettled(stream *outStream, group *routeGroup, sequence uint64) inspect.SourceStatus {
	message := g.streams.loadMessage(stream, sequence)
	first := group.Queue.getFirstAttempt(message)
	status := inspect.SourceStatus{
		Header: message.decodeHeader(), Attempts: []inspect.AttemptStatus{first},
		PayloadSize: len(message.payload), Cancelling: stream.Cancelled.Contains(sequence),
	}
	status.Cursor = inspect.UnsettledCursor{Height: message.first.Height, ID: status.Header.ID}
	status.Digest, _ = g.streams.findSentDigest(stream, sequence)
	status.NeedsResolution, status.IsDeferred = group.NeedsResolution, group.isDeferred()
	last := group.getLastAttempt(message)
	if requested := g.retrier.loadRequestedAttempt(stream, sequence); requested.Time >= last.Time {
		last = requested
	}
	if last.Number > 1 {
		last.Kind = stream.getAttemptKind(sequence, last.Path)
		status.Attempts = append(status.Attempts, last)
	}
	if last.Number == 0 { // no timeout runs in the queue
		first.Time, last.Time = g.state.Time, g.state.Time
	}
	if bottleneck, ok := g.state.Limiter.FindBottleneck(g.registry, group.Owner, last.Path, last.Number == 0); ok {
		status.Congestion = bottleneck.Describe(g.registry)
	}
	status.ExpectedBy = last.Time.Add(routing.GetFloor(g.registry, last.Path))
	status.SettleBy = last.Time.Add(g.retrier.getRoundTrip(stream, last.Path) + g.ledger.FinalityDelay)
	status.OverdueAt = first.Time.Add(g.retrier.getRoundTrip(stream, first.Path) + g.ledger.FinalityDelay)
	if group.NoPath != nil {
		status.NoPath = group.NoPath.Detail
	}
	return status
}

// LocateDecision implements inspect.Gateway.
func (g *Gateway) LocateDecision(id ir.MessageID, position uint64) inspect.Candidate {
	candidate := inspect.Candidate{ID: id, Registry: g.registry}
	stream, status := g.inStreams.byID[id.Stream], &candidate.Status
	if stream == nil {
		return candidate
	}
	status.HighestDecided = max(stream.HighestDecided, stream.Decided.Watermark)
	status.Outcome = g.inStreams.loadOutcome(stream, id.Sequence)
	if status.Outcome.Verdict == 0 {
		g.receiver.describeWaiting(stream, id.Sequence, status)
		return candidate
	}
	status.RetainedDigest, _ = stream.Digests.get(id.Sequence)
	status.IsUnbound = stream.Unbound.Contains(id.Sequence)
	isLost := func(lost inspect.SequenceRange) bool {
		return lost.Stream == id.Stream && lost.First <= id.Sequence && id.Sequence <= lost.Last
	}
	status.IsSkipped = status.Outcome.Verdict == ir.VerdictUnknown &&
		!slices.ContainsFunc(g.state.Restore.UnknownRanges, isLost)
	var historyIndex uint64
	if historyIndex, candidate.NextPosition = g.findSpan(stream, id.Sequence, position); historyIndex > 0 {
		candidate.History = g.LocateLog(inspect.LogHistory, historyIndex-1, 0)
	}
	return candidate
}

func (g *Gateway) findDecision(id ir.MessageID) *inspect.Decision {
	decision, err := inspect.FindDecision(func(position uint64) (inspect.Candidate, *ir.Error) {
		candidate := g.LocateDecision(id, position)
		checkStored(candidate.History.Load())
		return candidate, nil
	})
	if err != nil {
		checkStored(err)
	}
	return &decision
}

// GetDestinationStatus implements inspect.Gateway.
func (g *Gateway) GetDestinationStatus(id ir.MessageID) inspect.DestinationStatus {
	return g.findDecision(id).Status
}

// BuildProof implements inspect.Gateway.
func (g *Gateway) BuildProof(id ir.MessageID) (*ir.Proof, *ir.Error) {
	return g.findDecision(id).BuildProof(ir.Hash{}, g.config.Protocols, inspect.NewHistoryReader(g))
}

// FindArrival implements inspect.Gateway.
func (g *Gateway) FindArrival(id ir.LinkID, senderHeight uint64) inspect.Arrival {
	if link := g.links.inbound[id]; link != nil {
		if arrival := link.FindArrival(senderHeight); arrival.Accepted {
			return arrival
		}
	}
	return inspect.Arrival{Blocked: g.getBlockedReason(id)}
}

// ListArrivals implements inspect.Gateway.
func (g *Gateway) ListArrivals(id ir.LinkID, limit int) inspect.ArrivalList {
	list := inspect.ArrivalList{Blocked: g.getBlockedReason(id)}
	if link := g.links.inbound[id]; link != nil {
		list.Batches, list.IsTruncated = link.ListArrivals(limit)
	}
	return list
}

// getBlockedReason says why the inbound link id accepts nothing, or returns "".
func (g *Gateway) getBlockedReason(id ir.LinkID) string {
	profile, err := getInboundProfile(g.registry, g.config.Ledger, id)
	switch {
	case err != nil:
		return err.Detail
	case profile.Link.Paused:
		return "the link is paused"
	case g.ledger.Paused && !id.IsSettlement():
		return g.ledger.Name + " is paused"
	}
	return g.config.Protocols[profile.Link.Protocol].GetStatus(g.links.getLinkState(id)).Blocked
}
