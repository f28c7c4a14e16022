package api

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/registry"
)

// maxTimestamp is the end of the year 9999, the last time that protobuf's JSON can hold.
const maxTimestamp ir.Time = 253402300799999

// converter makes API messages, with names in place of IDs.
type converter struct{ *registry.Registry }

func convertAll[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}

// convertTime returns nil for 0 and for ir.Never.
func convertTime(time ir.Time) *timestamppb.Timestamp {
	if time <= 0 || time > maxTimestamp {
		return nil
	}
	return timestamppb.New(time.Std())
}

func convertVerdict(verdict ir.Verdict) string {
	if verdict == 0 {
		return ""
	}
	return verdict.String()
}

// convertDigest returns "" for zero.
func convertDigest(digest ir.Hash) string {
	if digest == (ir.Hash{}) {
		return ""
	}
	return digest.String()
}

func convertHeader(header *ir.Header, payloadSize int) *hopgatev1.Header {
	return &hopgatev1.Header{
		Sender: header.Sender, Channel: header.Channel, ChannelSequence: header.ChannelSequence,
		Deadline: convertTime(header.Deadline), PayloadSize: uint32(payloadSize),
	}
}

func convertInboxEntry(entry inbox.Entry) *hopgatev1.InboxEntry {
	message := &entry.Message
	return &hopgatev1.InboxEntry{
		Cursor:  entry.Cursor,
		Id:      message.ID.String(),
		Sender:  message.Sender,
		Channel: message.Channel,
		Ordered: message.Ordered,
		Payload: message.Payload,
	}
}

// convertLink returns nil for 0, and only the ID of an unknown link.
func (c converter) convertLink(id ir.LinkID) *hopgatev1.Link {
	if id == 0 {
		return nil
	}
	link := &hopgatev1.Link{Id: uint32(id), Settlement: id.IsSettlement()}
	if profile := c.GetProfile(id); profile != nil {
		link.From = profile.From.Name
		link.To = profile.To.Name
		link.Protocol = profile.Link.Protocol
	}
	return link
}

func (c converter) convertAttempt(attempt inspect.AttemptStatus) *hopgatev1.Attempt {
	converted := &hopgatev1.Attempt{
		Number: attempt.Number, Kind: attempt.Kind.String(), Path: convertAll(attempt.Path.Links(), c.convertLink),
		Height: attempt.Height, Time: convertTime(attempt.Time),
	}
	if attempt.Time != 0 {
		converted.ExpectedBy = convertTime(attempt.Time.Add(routing.GetFloor(c.Registry, attempt.Path)))
	}
	return converted
}

func (c converter) convertSourceStatus(status inspect.SourceStatus) *hopgatev1.SourceStatus {
	id := c.FormatMessageID(status.Header.ID)
	if status.Verdict != 0 {
		return &hopgatev1.SourceStatus{
			Id: id, Verdict: status.Verdict.String(), Digest: convertDigest(status.Digest), Resolved: status.IsResolved,
		}
	}
	var closedBy string
	if status.ChannelClosedBy > 0 {
		closedBy = c.FormatMessageID(ir.MessageID{Stream: status.Header.ID.Stream, Sequence: status.ChannelClosedBy})
	}
	attempts := convertAll(status.Attempts, c.convertAttempt)
	if status.IsWithheld { // A client would trace the height to a batch without the message.
		attempts[0].Height, attempts[0].ExpectedBy, status.ExpectedBy = 0, nil, 0
	}
	var stoppedLink *hopgatev1.Link
	if status.StoppedLink != 0 {
		stoppedLink = c.convertLink(status.StoppedLink)
	}
	return &hopgatev1.SourceStatus{
		Id:         id,
		Header:     convertHeader(&status.Header, status.PayloadSize),
		Attempts:   attempts,
		SavedAt:    convertTime(status.SavedAt),
		Cancelling: status.Cancelling,
		ExpectedBy: convertTime(status.ExpectedBy),
		SettleBy:   convertTime(status.SettleBy),
		OverdueAt:  convertTime(status.OverdueAt),
		NoPath:     toValidText(status.NoPath),
		Digest:     convertDigest(status.Digest),

		NeedsResolution: status.NeedsResolution,
		Deferred:        status.IsDeferred,
		Withheld:        status.IsWithheld,
		StoppedLink:     stoppedLink,
		ChannelClosedBy: closedBy,
		Caller:          status.Caller,
	}
}

func (c converter) convertDestinationStatus(status inspect.DestinationStatus) *hopgatev1.GetDestinationStatusResponse {
	response := &hopgatev1.GetDestinationStatusResponse{
		Verdict: convertVerdict(status.Outcome.Verdict), Result: status.Outcome.Result,
		Height: status.Height, Time: convertTime(status.Time), WaitsFor: status.WaitsFor,
		Digest: convertDigest(status.GetDigest()), Unbound: status.IsUnbound && status.Packet == nil,
		HighestDecided: status.HighestDecided, Released: status.IsReleased,
		BlockerSequence: status.BlockerSequence, DeferralReason: status.DeferralReason,
	}
	packet := status.Packet
	if packet == nil {
		return response
	}
	if header, err := ir.DecodeHeader(packet.Header); err == nil {
		response.Header = convertHeader(&header, len(packet.Payload))
	}
	response.Attempt = c.convertAttempt(inspect.AttemptStatus{
		Number: packet.Attempt.Number,
		Kind:   packet.Attempt.Kind,
		Path:   packet.Attempt.Path,
	})
	for index, receipt := range packet.ComputeReceipts() {
		hop := packet.Hops()[index]
		response.Hops = append(response.Hops, &hopgatev1.Hop{
			Link:       c.convertLink(hop.Link),
			Receipt:    receipt.String(),
			SentAt:     convertTime(hop.Checkpoint.Time),
			ReceivedAt: convertTime(hop.ReceivedAt),
		})
	}
	return response
}

func (c converter) convertRefusal(refusal inspect.Refusal) *hopgatev1.Refusal {
	converted := &hopgatev1.Refusal{
		Index: refusal.Index, Height: refusal.Height, Time: convertTime(refusal.Time),
		Error: convertError(&refusal.Err, ""), Link: c.convertLink(refusal.Link), Count: refusal.Count,
	}
	if refusal.ID != (ir.MessageID{}) {
		converted.ClaimedId = toValidText(c.FormatMessageID(refusal.ID))
	}
	return converted
}

func (c converter) convertOverview(ledger ir.LedgerID, overview inspect.Overview) *hopgatev1.GetOverviewResponse {
	totals, refusals := overview.Totals, map[string]uint64{}
	for code, count := range overview.Refusals {
		refusals[string(code)] = count
	}
	return &hopgatev1.GetOverviewResponse{
		Ledger: c.GetLedgerName(ledger), Height: overview.Height, Time: convertTime(overview.Time), Revision: overview.Revision,
		Refusals: refusals, BacklogBytes: overview.BacklogBytes,
		Rollback: convertError(overview.Rollback, ""), Restore: c.convertRestore(overview.Restore),
		Totals: &hopgatev1.Totals{
			Saved: totals.Saved, Retried: totals.Retried, Forwarded: totals.Forwarded, Executed: totals.Executed, Failed: totals.Failed,
			Settled: totals.Settled, RepeatedAttempts: totals.RepeatedAttempts, CallbackErrors: totals.CallbackErrors,
			IdConflicts: totals.IDConflicts,
		},
		Outbound: convertAll(overview.Outbound, func(link inspect.OutboundLink) *hopgatev1.OutboundLink {
			return &hopgatev1.OutboundLink{
				Link: c.convertLink(link.Link), First: link.First, Next: link.Next, Bytes: link.Bytes, Packets: link.Packets,
				OldestTime: convertTime(link.OldestTime), Stalled: link.Stalled, NewestTime: convertTime(link.NewestTime),
			}
		}),
		Inbound: convertAll(overview.Inbound, func(link inspect.InboundLink) *hopgatev1.InboundLink {
			return &hopgatev1.InboundLink{
				Link: c.convertLink(link.Link), Cursor: link.Cursor, AcceptedAt: convertTime(link.AcceptedAt), Packets: link.Packets,
				Blocked: link.Status.Blocked, BlockedSince: convertTime(link.Status.BlockedSince), Counters: link.Status.Counters,
				WindowEnd: convertTime(link.Status.WindowEnd), FalseClaimAt: convertTime(link.Status.FalseClaimAt),
			}
		}),
		AvoidedLinks: convertAll(overview.AvoidedLinks, c.convertAvoidedLink),
		Streams: convertAll(overview.Streams, func(stream inspect.Stream) *hopgatev1.Stream {
			return &hopgatev1.Stream{
				Destination:  c.GetLedgerName(stream.Stream.Destination),
				Application:  stream.Stream.Application,
				Unsettled:    stream.Unsettled,
				OldestTime:   convertTime(stream.OldestTime),
				OverdueSince: convertTime(stream.OverdueSince),
				NoPath:       toValidText(stream.NoPath),

				NeedsResolution:  stream.NeedsResolution,
				ConflictSequence: stream.ConflictSequence,
			}
		}),
		NextChannelToken: overview.NextChannelToken,
		StalledChannels:  convertAll(overview.StalledChannels, c.convertStalledChannel),
		ClosedChannels:   convertAll(overview.ClosedChannels, c.convertClosedChannel),
		Applications:     convertAll(overview.Applications, convertApplication),
		DeferredStreams:  convertAll(overview.DeferredStreams, c.convertDeferredStream),
	}
}

func (c converter) convertAvoidedLink(link inspect.AvoidedLink) *hopgatev1.AvoidedLink {
	converted := &hopgatev1.AvoidedLink{
		Link: c.convertLink(link.Link), Cause: link.GetCause(), Since: convertTime(link.Time), DelayMs: uint64(link.Delay),
	}
	if link.Reporter != 0 && link.Fault != ir.LinkLimited {
		converted.Reporter = c.GetLedgerName(link.Reporter)
	}
	return converted
}

func (c converter) convertStalledChannel(channel inspect.StalledChannel) *hopgatev1.StalledChannel {
	return &hopgatev1.StalledChannel{
		Source: c.GetLedgerName(channel.Stream.Source), Application: channel.Stream.Application,
		Sender: channel.Sender, Channel: channel.Channel, WaitsFor: channel.WaitsFor, Waiting: channel.Waiting,
		Since: convertTime(channel.Since), BlockerSequence: channel.BlockerSequence,
	}
}

func (c converter) convertClosedChannel(channel inspect.ClosedChannel) *hopgatev1.ClosedChannel {
	return &hopgatev1.ClosedChannel{
		Destination: c.GetLedgerName(channel.Stream.Destination), Application: channel.Stream.Application,
		Sender: channel.Sender, Channel: channel.Channel, FailedSequence: channel.FailedSequence,
	}
}

func convertApplication(application inspect.Application) *hopgatev1.ApplicationState {
	return &hopgatev1.ApplicationState{
		Name: application.Name, Version: application.Version, TargetVersion: application.TargetVersion,
		MigratedKeys: application.MigratedKeys, MigrationError: application.MigrationError,
		DeferredCount: application.DeferredCount, DeferredBytes: application.DeferredBytes,
		DeferredLimitBytes: application.DeferredLimitBytes, DeferredCallbackCount: application.DeferredCallbackCount,
		DeferredSince: convertTime(application.DeferredSince), DeferralReason: application.DeferralReason,
	}
}

func (c converter) convertDeferredStream(stream inspect.DeferredStream) *hopgatev1.DeferredStream {
	return &hopgatev1.DeferredStream{
		Source: c.GetLedgerName(stream.Stream.Source), Application: stream.Stream.Application,
		Count: stream.Count, FirstSequence: stream.FirstSequence,
	}
}
