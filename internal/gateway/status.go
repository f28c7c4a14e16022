package gateway

import (
	"cmp"
	"slices"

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
	if verdict := stream.Settled.get(id.Sequence); verdict != 0 {
		digest, _ := g.findSentDigest(stream, id.Sequence)
		return inspect.SourceStatus{
			Header: ir.Header{ID: id}, Verdict: verdict, Digest: digest, IsResolved: stream.Resolved.Contains(id.Sequence),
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
	status.Cursor = inspect.UnsettledCursor{Height: message.first.Height, ID: status.Header.ID}
	status.Digest, _ = g.findSentDigest(stream, sequence)
	status.NeedsResolution = group.NeedsResolution
	last := group.getLastAttempt(message)
	if requested := g.loadRequestedAttempt(stream, sequence); requested.Time >= last.Time {
		last = requested
	}
	if last.Number > 1 {
		last.Kind = stream.getAttemptKind(sequence, last.Path)
		status.Attempts = append(status.Attempts, last)
	}
	status.ExpectedBy = last.Time.Add(routing.GetFloor(g.registry, last.Path))
	status.SettleBy = last.Time.Add(g.getRoundTrip(stream, last.Path) + g.ledger.FinalityDelay)
	status.OverdueAt = message.first.Time.Add(g.getRoundTrip(stream, message.first.Path) + g.ledger.FinalityDelay)
	if group.NoPath != nil {
		status.NoPath = group.NoPath.Detail
	}
	return status
}

func compareCursors(a, b inspect.UnsettledCursor) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), a.ID.Compare(b.ID.Stream), cmp.Compare(a.ID.Sequence, b.ID.Sequence))
}

// ListUnsettled implements inspect.Gateway. It merges the groups, each of which is in cursor order.
func (g *Gateway) ListUnsettled(
	after inspect.UnsettledCursor, limit int, filter inspect.UnsettledFilter, now ir.Time,
) (statuses []inspect.SourceStatus) {
	type head struct {
		status inspect.SourceStatus
		stream *outStream
		group  *routeGroup
	}
	var heads []head
	insertHead := func(stream *outStream, group *routeGroup, sequence uint64) {
		status := g.describeUnsettled(stream, group, sequence)
		if filter.OverdueOnly && !group.IsSettlement && status.OverdueAt >= now {
			return
		}
		index, _ := slices.BinarySearchFunc(heads, status.Cursor, func(h head, cursor inspect.UnsettledCursor) int {
			return compareCursors(h.status.Cursor, cursor)
		})
		heads = slices.Insert(heads, index, head{status: status, stream: stream, group: group})
	}
	for _, stream := range g.state.OutStreams {
		if filter.Application != "" && stream.Stream.Application != filter.Application ||
			filter.Destination != "" && g.registry.GetLedgerName(stream.Stream.Destination) != filter.Destination {
			continue
		}
		for _, group := range stream.Groups {
			if filter.NeedsResolutionOnly && !group.NeedsResolution {
				continue
			}
			getSequence := func(rank uint64) uint64 {
				sequence, err := group.Unsettled.Select(rank)
				checkStored(err)
				return sequence
			}
			count := group.Unsettled.GetCardinality()
			if rank := searchQueue(0, count, func(rank uint64) bool {
				id := ir.MessageID{Stream: stream.Stream, Sequence: getSequence(rank)}
				return after.Height == 0 || compareCursors(inspect.UnsettledCursor{
					Height: g.loadMessage(stream, id.Sequence).first.Height,
					ID:     id,
				}, after) > 0
			}); rank < count {
				insertHead(stream, group, getSequence(rank))
			}
		}
	}
	for len(heads) > 0 && len(statuses) < limit {
		oldest := heads[0]
		statuses, heads = append(statuses, oldest.status), heads[1:]
		for _, sequence := range oldest.group.Unsettled.list(oldest.status.Header.ID.Sequence+1, 1) {
			insertHead(oldest.stream, oldest.group, sequence)
		}
	}
	return statuses
}

// LocateDecision implements inspect.Gateway.
func (g *Gateway) LocateDecision(id ir.MessageID, position uint64) inspect.Candidate {
	candidate := inspect.Candidate{ID: id, Registry: g.registry}
	stream, status := g.inStreams[id.Stream], &candidate.Status
	if stream == nil {
		return candidate
	}
	status.HighestDecided = max(stream.HighestDecided, stream.Decided.Watermark)
	status.Outcome = g.loadOutcome(stream, id.Sequence)
	if status.Outcome.Verdict == 0 {
		g.describeWaiting(stream, id.Sequence, status)
		return candidate
	}
	status.RetainedDigest, _ = stream.Digests.get(id.Sequence)
	status.IsUnbound = stream.Unbound.Contains(id.Sequence)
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
	return g.findDecision(id).BuildProof(ir.Hash{})
}

func (l *inboundLink) loadArrival(index uint64) (batch inspect.AcceptedBatch) {
	var time uint64
	decodeFields(l.arrivals.Read(index), &batch.SenderHeight, &batch.Height, &time)
	batch.Time = ir.Time(time)
	return batch
}

// FindArrival implements inspect.Gateway.
func (g *Gateway) FindArrival(id ir.LinkID, senderHeight uint64) inspect.Arrival {
	if link := g.inbound[id]; link != nil {
		isReached := func(index uint64) bool { return link.loadArrival(index).SenderHeight >= senderHeight }
		if index := searchQueueFromEnd(link.arrivals.First(), link.arrivals.Next(), isReached); index < link.arrivals.Next() {
			batch := link.loadArrival(index)
			if batch.SenderHeight > senderHeight {
				return inspect.Arrival{Accepted: true}
			}
			return inspect.Arrival{Accepted: true, Height: batch.Height, Time: batch.Time}
		}
	}
	return inspect.Arrival{Blocked: g.getBlockedReason(id)}
}

// ListArrivals implements inspect.Gateway.
func (g *Gateway) ListArrivals(id ir.LinkID, limit int) inspect.ArrivalList {
	list := inspect.ArrivalList{Blocked: g.getBlockedReason(id)}
	if link := g.inbound[id]; link != nil {
		first, next := link.arrivals.First(), link.arrivals.Next()
		count := min(next-first, uint64(limit))
		list.Batches, list.IsTruncated = make([]inspect.AcceptedBatch, count), count < next-first
		for offset := range count {
			list.Batches[offset] = link.loadArrival(next - count + offset)
		}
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
	return g.config.Protocols[profile.Link.Protocol].GetStatus(g.newLinkState(id)).Blocked
}
