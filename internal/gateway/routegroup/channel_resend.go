package routegroup

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

// An ordered channel whose messages have different send options spans several groups. Their resends over one path
// start together and keep the channel's order. Otherwise each change of group would cost a round trip.

// isChannelGroup reports whether the group is one of OpenChannelGroup.
func (group *Group) isChannelGroup() bool { return group.Channel != "" && !group.IsDeferred() }

// hasUnsettledPredecessor reports whether oldest, a channel group's oldest message, follows one of another group.
func (s *Scheduler) hasUnsettledPredecessor(stream *GroupedStream, group *Group, oldest *backlog.Message) bool {
	if !s.block.HasRulesV3() || !group.isChannelGroup() {
		return false
	}
	s.block.Work.AddWork(block.StepWork * len(stream.Groups))
	return stream.FindGroup(oldest.DecodeHeader().Extension.Predecessor) != nil
}

// isBlockedOnWorkingPath reports whether a channel group's overdue attempt may have waited for a predecessor, and path
// has carried a drop notice for its owner since the attempt's acknowledgement was expected. Such a timeout is no
// failure of path. That of a probe without an unsettled predecessor always is, because a hub may drop only some
// messages. An outcome does not count, because an overloaded hub always passes some.
func (s *Scheduler) isBlockedOnWorkingPath(stream *GroupedStream, group *Group, path ir.Path) bool {
	probe := group.Retry.Probe
	if !s.block.HasRulesV3() || !group.isChannelGroup() || path != group.Route.Path || probe != nil && !probe.IsBlocked {
		return false
	}
	return s.hasTimelyAnswer(stream, group, func(retry *retryState) ir.Time { return retry.DroppedAt })
}

// hasTimelyAnswer reports whether getTime is within the overdue slack for any group with the owner and path of group.
func (s *Scheduler) hasTimelyAnswer(stream *GroupedStream, group *Group, getTime func(*retryState) ir.Time) bool {
	s.block.Work.AddWork(block.StepWork * len(stream.Groups))
	path := group.Route.Path
	expectedAt := s.block.Time.Add(-getOverdueSlack(path, group.Route.Floor))
	return slices.ContainsFunc(stream.Groups, func(other *Group) bool {
		return other.Route.Path == path && other.HasSameOwner(&group.Key) && getTime(&other.Retry) > expectedAt
	})
}

// keepsRouteDuringProbe reports whether a channel group that has timed out sends its new messages over its present
// route while it probes next. It does if it may only wait for a predecessor, and that route still carries its owner's
// outcomes. New messages that took a dead path would make the groups of their successors time out in turn.
func (s *Scheduler) keepsRouteDuringProbe(
	stream *GroupedStream, group *Group, next routing.Route, oldest *backlog.Message,
) bool {
	probe := group.Retry.Probe
	isBlocked := probe != nil && probe.IsBlocked || s.hasUnsettledPredecessor(stream, group, oldest)
	// The timer waits for the probe, so one over a much slower path would hide a failure of the present route.
	return isBlocked && next.Path != group.Route.Path && !s.isMuchSlower(stream, next, group.Route) &&
		!s.isMuchSlower(stream, group.Route, next) && s.canWaitForProbe(stream, group, next, oldest) &&
		s.hasTimelyOutcome(stream, group)
}

// selectPendingRoute moves the group to the PendingRoute of its probe, if path is that of the route.
func (s *Scheduler) selectPendingRoute(stream *GroupedStream, group *Group, path ir.Path) {
	if probe := group.Retry.Probe; probe != nil && probe.PendingRoute != nil && probe.PendingRoute.Path == path {
		s.selectRoute(stream, group, *probe.PendingRoute)
		probe.PendingRoute, probe.Through = nil, group.Unsettled.Maximum()
	}
}

// hasTimelyOutcome is hasTimelyAnswer for outcomes.
func (s *Scheduler) hasTimelyOutcome(stream *GroupedStream, group *Group) bool {
	return s.hasTimelyAnswer(stream, group, func(retry *retryState) ir.Time {
		if retry.HighestAcknowledged == 0 { // AcknowledgedAt concerns an earlier route
			return 0
		}
		return retry.AcknowledgedAt
	})
}

// startChannelResends lets the acknowledged probe of confirmed count for its owner's channel groups that probe path
// too. Their probes get no answer while they wait for a predecessor.
func (s *Scheduler) startChannelResends(stream *GroupedStream, confirmed *Group, path ir.Path) {
	if !s.block.HasRulesV3() || !confirmed.AcceptsDeferral() {
		return
	}
	s.block.Work.AddWork(block.StepWork * len(stream.Groups))
	for _, group := range stream.Groups {
		probe := group.Retry.Probe
		if probe != nil && probe.Attempt.Path == path && group.isChannelGroup() &&
			group.HasSameOwner(&confirmed.Key) {
			s.startResend(stream, group, path, probe.Through)
		}
	}
}

// resendPredecessor advances the resend of the group that has the predecessor of message, if that takes the same
// path. It returns false while that resend has not reached the predecessor.
func (s *Scheduler) resendPredecessor(stream *GroupedStream, group *Group, message *backlog.Message) bool {
	if !s.block.HasRulesV3() || !group.isChannelGroup() {
		return true
	}
	s.block.Work.AddWork(block.StepWork * len(stream.Groups))
	predecessor := message.DecodeHeader().Extension.Predecessor
	other := stream.FindGroup(predecessor)
	if other == nil || other == group || other.IsRouteStale {
		return true
	}
	path := group.Retry.Resend.Attempt.Path
	s.resumeResend(stream, other, path, predecessor)
	if other.Retry.Resend == nil || other.Retry.Resend.Attempt.Path != path ||
		predecessor > other.Retry.getResendEnd() {
		return true
	}
	return s.resendThrough(stream, other, predecessor) && s.canRetry(stream, group.Owner)
}

// resumeResend continues the group's completed resend over path if that ended before sequence, and the destination
// drops the group's messages. A successor of sequence would be dropped too. The pass repeats no message twice.
func (s *Scheduler) resumeResend(stream *GroupedStream, group *Group, path ir.Path, sequence uint64) {
	resent := group.Retry.Resent
	if group.Retry.Resend == nil && resent != nil && resent.Attempt.Path == path && resent.Next <= sequence &&
		group.Route.Path == path && s.hasRecentDrops(stream, group) {
		s.startResend(stream, group, path, group.Unsettled.Maximum())
		group.Retry.Resend.Next = resent.Next
	}
}
