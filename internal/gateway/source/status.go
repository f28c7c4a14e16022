package source

import (
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

// GetSourceStatus implements the method of inspect.Gateway.
func (s *Source) GetSourceStatus(id ir.MessageID) (inspect.SourceStatus, *ir.Error) {
	stream, err := s.findOutStream(id)
	if err != nil {
		return inspect.SourceStatus{}, err
	}
	if verdict := stream.Settled.Get(id.Sequence); verdict != 0 {
		digest, _ := s.findSentDigest(stream, id.Sequence)
		return inspect.SourceStatus{
			Header: ir.Header{ID: id}, Verdict: verdict, Digest: digest,
			IsResolved: stream.Resolved.Contains(id.Sequence), SavedAfter: stream.findRestartBefore(id.Sequence),
		}, nil
	}
	return s.describeUnsettled(stream, stream.findGroup(id.Sequence), id.Sequence), nil
}

func (s *Source) describeUnsettled(stream *outStream, group group, sequence uint64) inspect.SourceStatus {
	message := stream.LoadMessage(sequence)
	status := inspect.SourceStatus{
		Header: message.DecodeHeader(), SavedAt: message.First.Time,
		PayloadSize: len(message.Payload), Cancelling: stream.Cancelled.Contains(sequence),
	}
	if header := &status.Header; header.ChannelSequence > 1 {
		channel := s.loadOutChannel(stream.Stream, header.Sender, header.Channel)
		if channel.isClosed() && 0 < channel.last && channel.last < sequence {
			// The source cancels such a message by itself: see cancelAfterFailure in package backlog.
			status.ChannelClosedBy, status.Cancelling = channel.last, false
		}
	}
	status.Caller = group.GetCaller(stream.Stream.Application)
	status.Cursor = inspect.UnsettledCursor{Height: message.First.Height, ID: status.Header.ID}
	status.Digest, _ = s.findSentDigest(stream, sequence)
	last, isDeferred := s.scheduler.describeMessage(group, message)
	status.NeedsResolution, status.IsDeferred = group.NeedsResolution, isDeferred
	if requested := stream.LoadRequestedAttempt(sequence); requested.Time >= last.Time {
		last = requested
	}
	isFirstUnsent := stream.FirstUnsent.Contains(sequence)
	status.IsWithheld = isFirstUnsent && last.Number == 1
	if isFirstUnsent {
		status.StoppedLink = s.scheduler.findStoppedLink(last.Path)
	}
	if !isFirstUnsent || status.IsWithheld {
		status.Attempts = append(status.Attempts, message.First)
	}
	if last.Number > 1 {
		last.Kind = stream.GetPastAttemptKind(sequence, last)
		status.Attempts = append(status.Attempts, last)
	}
	status.ExpectedBy = last.Time.Add(routing.GetFloor(s.block.Registry, last.Path))
	status.SettleBy = last.Time.Add(s.scheduler.getRoundTrip(stream, last.Path) + s.block.Ledger.FinalityDelay)
	status.OverdueAt = message.First.Time.Add(s.scheduler.getRoundTrip(stream, message.First.Path) + s.block.Ledger.FinalityDelay)
	if group.NoPath != nil {
		status.NoPath = group.NoPath.Detail
	}
	return status
}

// IsSettlementTrue reports whether the settled messages prove claimed, which is a source's status.
func (s *Source) IsSettlementTrue(claimed ir.Status) bool {
	stream, sequence := s.outStreams.Get(claimed.ID.Stream), claimed.ID.Sequence
	if stream == nil || stream.Settled.Get(sequence) != claimed.Verdict || stream.Resolved.Contains(sequence) {
		return false
	}
	digest, _ := s.findSentDigest(stream, sequence)
	return claimed.Digest == ir.Hash{} || claimed.Digest == digest
}

func (s *Source) describeStream(stream *outStream) inspect.Stream {
	described := inspect.Stream{
		Stream:           stream.Stream,
		Unsettled:        stream.CountUnsettled(),
		ConflictSequence: stream.ConflictSequence,
	}
	if described.Unsettled > 0 {
		described.OldestTime = stream.LoadMessage(stream.Settled.Watermark + 1).First.Time
	}
	for _, group := range stream.listGroups() {
		if group.NeedsResolution {
			described.NeedsResolution += group.Unsettled.GetCardinality()
		}
		since := s.scheduler.getOverdueSince(group)
		if since != 0 && (described.OverdueSince == 0 || since < described.OverdueSince) {
			described.OverdueSince = since
		}
		if group.NoPath != nil && !group.Unsettled.IsEmpty() {
			described.NoPath = group.NoPath.Detail
		}
	}
	return described
}

// DescribeClosedChannel returns the closed channel with name.
func (s *Source) DescribeClosedChannel(name []byte) (closed inspect.ClosedChannel) {
	closed.Stream, closed.Sender, closed.Channel = persist.DecodeChannel(name)
	closed.FailedSequence = s.loadOutChannel(closed.Stream, closed.Sender, closed.Channel).last
	return closed
}

// ListStreams returns the streams that have unsettled messages or a conflict.
func (s *Source) ListStreams() (streams []inspect.Stream) {
	for _, stream := range s.state.OutStreams {
		if stream.CountUnsettled() > 0 || stream.ConflictSequence > 0 {
			streams = append(streams, s.describeStream(stream))
		}
	}
	return streams
}

// GetBacklogBytes returns the size of all unsettled messages.
func (s *Source) GetBacklogBytes() uint64 { return s.state.BacklogBytes }
