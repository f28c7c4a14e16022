package source

import (
	"bytes"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/retry"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// retryScheduler is the scheduler from rules version 4 on.
type retryScheduler struct{ *Source }

func wrapGroup(g *retry.Group) group {
	if g == nil {
		return group{}
	}
	return group{Group: &g.Group, current: g}
}

// ApplyLinkReport enters report into the table of links.
func (s *Source) ApplyLinkReport(report *ir.LinkReport) {
	if s.state.HasRetryState {
		s.retry.ApplyLinkReport(report)
	}
}

// ApplyLoadReport replaces the load by which resends are paced.
func (s *Source) ApplyLoadReport(report *ir.LoadReport) {
	if s.state.HasRetryState {
		s.retry.ApplyLoadReport(report)
	}
}

// GetLoadReport returns the last applied report, which the caller must not modify.
func (s *Source) GetLoadReport() *ir.LoadReport { return s.retry.GetLoadReport() }

// SetResendObserver sets retry.Scheduler.ObserveResend.
func (s *Source) SetResendObserver(observe func(path ir.Path, payloadSize int)) {
	s.retry.ObserveResend = observe
}

// ListSuspectedLinks returns the links that the source avoids because of its own timeouts.
func (s *Source) ListSuspectedLinks(now ir.Time) []ir.LinkID { return s.retry.ListSuspectedLinks(now) }

func (s retryScheduler) runTimers()           { s.retry.RunTimers() }
func (s retryScheduler) getNextWake() ir.Time { return s.retry.GetNextWake() }
func (s retryScheduler) refreshRoutes()       { s.retry.RefreshRoutes() }

func (s retryScheduler) updateRoute(stream *outStream, g group) {
	s.retry.UpdateRoute(&stream.Retry, g.current)
}

func (s retryScheduler) openGroup(stream *outStream, key backlog.Key) (group, *ir.Error) {
	g, err := s.retry.OpenGroup(&stream.Retry, &key)
	return wrapGroup(g), err
}

func (retryScheduler) selectOrderedGroup(_ *outStream, g, _ group, _, _ string) group { return g }

func (s retryScheduler) checkOutbox(g group, size uint64) *ir.Error {
	link := g.Route.Path[0]
	if s.retry.IsOutboxReserved(link, g.Owner) {
		return ir.Errorf(ir.CodeBacklogFull, "resends of %q wait for its share of the outbox of %s; retry when the link has drained",
			g.Owner, s.block.Registry.FormatLink(link))
	}
	return s.links.CheckOutboundShare(link, g.Owner, size)
}

func (s retryScheduler) selectFirstPath(send *plannedSend) ir.Path {
	return s.retry.SelectFirstPath(send.group.current, send.header.Deadline)
}

func (s retryScheduler) addMessage(send *plannedSend) {
	header := &send.header
	isSent := s.retry.AddMessage(&send.stream.Retry, send.group.current, &send.message, header.Deadline, header.Extension.Predecessor)
	s.makeFirstAttempt(send, isSent)
}

func (s retryScheduler) requestAttempt(_ *outStream, g group, sequence uint64, path ir.Path) *ir.Error {
	if err := s.checkRequestedOutbox(g, path); err != nil {
		return err
	}
	return g.current.RequestAttempt(sequence, path)
}

func (s retryScheduler) deferAttempt(g group, sequence uint64) {
	s.retry.DeferAttempt(g.current, sequence)
}

func (retryScheduler) startAnswer(*outStream, retry.Answer) {}

func (s retryScheduler) finishAnswer(stream *outStream, answer retry.Answer) {
	s.retry.FinishAnswer(&stream.Retry, answer)
}

func (retryScheduler) applyDropRange(*outStream, ir.OutcomeRange, ir.Path) bool { return false }

// applyNotice loads no message for a notice that a hub repeats. A cancelled message keeps its timeout, because its
// cancel attempt waits for nothing.
func (s retryScheduler) applyNotice(stream *outStream, g group, sequence uint64, result []byte, acknowledgement *ir.Packet) *ir.Error {
	notice := retry.NoticeDeferred
	switch {
	case bytes.Equal(result, streamrules.DropNotice.Result):
		notice = retry.NoticeDropped
	case bytes.Equal(result, streamrules.StorageNotice.Result):
		notice = retry.NoticeStored
	}
	s.block.Work.AddWork(block.StepWork * (1 + len(g.current.Flights)))
	err := s.block.Batch.CheckPolicy(acknowledgement, &g.Policy)
	if err == nil && streamrules.IsAbsenceNotice(s.block, ir.Outcome{Verdict: ir.VerdictDeferred, Result: result}) {
		g.current.ApplyAbsence(sequence)
		return nil
	}
	if err != nil || !g.current.IsNoticeNew(sequence, notice) || stream.Cancelled.Contains(sequence) {
		return err
	}
	message := stream.LoadMessage(sequence)
	s.retry.ApplyNotice(&stream.Retry, g.current, message, notice, getAnswer(acknowledgement))
	if header := message.DecodeHeader(); notice == retry.NoticeDropped && header.ChannelSequence > 0 {
		s.block.Work.AddWork(block.KeyWork)
		if channel := s.loadOutChannel(stream.Stream, header.Sender, header.Channel); !channel.isClosed() {
			s.retry.ParkSuccessors(&stream.Retry, &header, channel.last)
			s.retry.ParkChannelEnd(&stream.Retry, channel.last)
		}
	}
	return nil
}

func (s retryScheduler) applyOutcome(
	stream *outStream, g group, sequence uint64, outcome ir.Outcome, acknowledgement *ir.Packet,
) *ir.Error {
	if outcome.Verdict == ir.VerdictDeferred {
		return s.applyNotice(stream, g, sequence, outcome.Result, acknowledgement)
	}
	message := stream.LoadMessage(sequence)
	header := message.DecodeHeader()
	if err := s.block.Batch.CheckPolicy(acknowledgement, &header.Policy); err != nil {
		return err
	}
	s.retry.RecordOutcome(&stream.Retry, g.current, message, getAnswer(acknowledgement))
	switch {
	case outcome.Verdict == ir.VerdictExpired:
		s.retry.RecordExpiry(&stream.Retry, message, header.Deadline)
		fallthrough
	case outcome.Verdict != ir.VerdictUnknown:
		s.finishMessage(stream, g, message, &header, outcome)
	case !g.NeedsResolution:
		s.retry.SuspendMessage(&stream.Retry, g.current, sequence)
		s.block.Emit(&event.Event{Kind: event.OutcomeUnknown, ID: header.ID})
	}
	return nil
}

func (retryScheduler) removeMessage(g group, sequence uint64) { g.current.Remove(sequence) }

func (s retryScheduler) getRoundTrip(_ *outStream, path ir.Path) ir.Duration {
	return s.retry.GetRoundTrip(path)
}

func (retryScheduler) describeMessage(g group, message *backlog.Message) (inspect.AttemptStatus, bool) {
	return g.current.GetLastAttempt(message), g.current.Deferred.Contains(message.Sequence)
}

func (s retryScheduler) findStoppedLink(path ir.Path) ir.LinkID { return s.retry.FindStoppedLink(path) }

func (retryScheduler) getOverdueSince(g group) ir.Time { return g.current.OverdueSince }
