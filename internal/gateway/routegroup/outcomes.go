package routegroup

import (
	"slices"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/ir"
)

// StartAcknowledgement precedes the outcomes of an acknowledgement of attempts over path, if it matches the stream.
func (s *Scheduler) StartAcknowledgement(stream *GroupedStream, path ir.Path) {
	stream.IsUnreachable = false
	// An expiry may have settled the messages already.
	for _, group := range stream.Groups {
		s.confirmCandidate(stream, group, path)
		s.selectPendingRoute(stream, group, path)
	}
}

// FinishAcknowledgement follows the last outcome of an acknowledgement of attempts up to number over path.
func (s *Scheduler) FinishAcknowledgement(stream *GroupedStream, path ir.Path, number uint64) {
	for _, group := range stream.Groups {
		s.confirmPath(stream, group, path, number)
	}
}

// RecordOutcome follows the outcome of sequence, which was in group, for an attempt over path.
func (s *Scheduler) RecordOutcome(group *Group, sequence uint64, path ir.Path) {
	if path == group.Route.Path {
		group.Retry.HighestAcknowledged = max(group.Retry.HighestAcknowledged, sequence)
		group.Retry.AcknowledgedAt = s.block.Time
	}
	if extension := &group.Retry.Extension; path == extension.FailedPath {
		extension.FailedPath = ir.Path{}
	}
}

// RewardRetry precedes the settlement of message by an acknowledgement of attempts up to acknowledgedNumber.
func (s *Scheduler) RewardRetry(group *Group, message *backlog.Message, acknowledgedNumber uint64) {
	if number := group.GetLastAttempt(message).Number; number > 1 && acknowledgedNumber >= number {
		s.addRetryCredit(group.Owner, message)
	}
}

// SuspendMessage moves a message whose outcome is unknown to its owner's group without timers. It
// may have executed, so neither its deadline nor a client may fail it.
func (s *Scheduler) SuspendMessage(stream *GroupedStream, group *Group, sequence uint64) {
	if group.NeedsResolution {
		return
	}
	index := slices.IndexFunc(stream.Groups, func(other *Group) bool {
		return other.NeedsResolution && other.HasSameOwner(&group.Key)
	})
	if index < 0 {
		suspended := newRouteGroup(group.GetOwnerKey())
		suspended.NeedsResolution = true
		index, stream.Groups = len(stream.Groups), append(stream.Groups, suspended)
	}
	group.Remove(sequence)
	stream.Groups[index].Unsettled.Add(sequence)
	s.block.Emit(&event.Event{Kind: event.OutcomeUnknown, ID: ir.MessageID{Stream: stream.Stream, Sequence: sequence}})
}
