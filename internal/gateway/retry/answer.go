package retry

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

// minExpirySlack is the least time beyond its floor that a message must have had for its expiry to count as a timeout.
const minExpirySlack = ir.Second

// Answer identifies the attempts that an acknowledgement answers: they took Path, and have at most Number.
type Answer struct {
	Path   ir.Path
	Number uint64
}

// recordArrival notes that answer names message, which is in f.
func (stream *Stream) recordArrival(f *flight, message *backlog.Message, answer Answer) {
	if f.State.isInTransit() && f.Attempt.Path == answer.Path && f.Attempt.Number <= answer.Number {
		sentAt := message.First.Time
		if !f.isFirst() {
			sentAt = f.StartedAt
		}
		record := stream.openPath(answer.Path)
		record.AnsweredThrough = max(record.AnsweredThrough, sentAt)
	}
}

// RecordOutcome precedes the removal of message from group for an outcome in answer.
func (s *Scheduler) RecordOutcome(stream *Stream, group *Group, message *backlog.Message, answer Answer) {
	f := group.findFlight(message.Sequence)
	if f == nil {
		return
	}
	stream.recordArrival(f, message, answer)
	if f.State == stateStored {
		group.Parked.ProgressAt = s.block.Time
	}
	if f.State == stateStored || !f.isFirst() {
		stream.ProgressAt = s.block.Time
	}
	switch {
	case f.isFirst() || s.state.ResendAt == 0:
	case f.Attempt.Path != answer.Path:
		s.recordDuplicate(f.Attempt.Path, message)
	case f.Attempt.Number <= answer.Number:
		s.state.Budget.Earnings.addTokens(group.Owner, resendGain*getResendCost(message))
	}
}

// RecordExpiry counts the expiry of message as a timeout of its first path, if its deadline came before that timeout.
func (s *Scheduler) RecordExpiry(stream *Stream, message *backlog.Message, deadline ir.Time) {
	path, sentAt := message.First.Path, message.First.Time
	timeout := deadline.Sub(sentAt)
	if timeout < routing.GetFloor(s.block.Registry, path)+minExpirySlack || s.summarizeLinks(path).stoppedAt != 0 ||
		s.getOutageDelay(path, sentAt) > 0 || timeout > s.GetRoundTrip(path)+maxCongestionDelay {
		return
	}
	if record := stream.openPath(path); record.AnsweredThrough < sentAt {
		s.failPath(stream, record, sentAt, conditionDown, minHoldDown)
	} else if record.FailedAt < sentAt {
		s.failPath(stream, record, sentAt, conditionDegraded, lossHoldDown)
	}
}

// FinishAnswer follows the last outcome or notice of an acknowledgement.
func (s *Scheduler) FinishAnswer(stream *Stream, answer Answer) {
	now, record := s.block.Time, stream.openPath(answer.Path)
	record.AnsweredAt = now
	record.recordProbeAnswer(answer.Number)
	if record.Condition == conditionDown {
		stream.setCondition(record, conditionDegraded)
	}
	if now.Sub(record.AnsweredThrough) <= s.GetRoundTrip(answer.Path)-streamrules.AcknowledgementInterval {
		s.restorePath(stream, record)
	}
	isReportedStopped := s.summarizeLinks(answer.Path).stoppedAt != 0
	for _, group := range stream.Groups {
		if isReportedStopped {
			group.RouteExpiresAt = 0
		}
		if slices.ContainsFunc(group.Flights, func(f *flight) bool { return f.State != stateSent }) {
			group.CheckAt = now
		}
	}
}
