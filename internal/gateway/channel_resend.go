package gateway

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

// An ordered channel whose messages have different send options spans several groups. Their resends over one path
// start together and keep the channel's order. Otherwise each change of group would cost a round trip.

// isChannelGroup reports whether the group is one of openChannelGroup.
func (group *routeGroup) isChannelGroup() bool { return group.Channel != "" && !group.isDeferred() }

// hasUnsettledPredecessor reports whether oldest, a channel group's oldest message, follows one of another group.
func (g *Gateway) hasUnsettledPredecessor(stream *outStream, group *routeGroup, oldest *backlog.Message) bool {
	if !g.block.HasRulesV3() || !group.isChannelGroup() {
		return false
	}
	g.block.Work.AddWork(block.StepWork * len(stream.Groups))
	return stream.findGroup(oldest.DecodeHeader().Extension.Predecessor) != nil
}

// isBlockedOnWorkingPath reports whether a channel group's overdue attempt may have waited for a predecessor, and path
// has carried a drop notice for its owner since the attempt's acknowledgement was expected. Such a timeout is no
// failure of path. That of a probe without an unsettled predecessor always is, because a hub may drop only some
// messages. An outcome does not count, because an overloaded hub always passes some.
func (g *Gateway) isBlockedOnWorkingPath(stream *outStream, group *routeGroup, path ir.Path) bool {
	probe := group.Retry.Probe
	if !g.block.HasRulesV3() || !group.isChannelGroup() || path != group.Route.Path || probe != nil && !probe.IsBlocked {
		return false
	}
	return g.hasTimelyAnswer(stream, group, func(retry *retryState) ir.Time { return retry.DroppedAt })
}

// hasTimelyAnswer reports whether getTime is within the overdue slack for any group with the owner and path of group.
func (g *Gateway) hasTimelyAnswer(stream *outStream, group *routeGroup, getTime func(*retryState) ir.Time) bool {
	g.block.Work.AddWork(block.StepWork * len(stream.Groups))
	path := group.Route.Path
	expectedAt := g.block.Time.Add(-getOverdueSlack(path, group.Route.Floor))
	return slices.ContainsFunc(stream.Groups, func(other *routeGroup) bool {
		return other.Route.Path == path && other.hasSameOwner(&group.groupKey) && getTime(&other.Retry) > expectedAt
	})
}

// keepsRouteDuringProbe reports whether a channel group that has timed out sends its new messages over its present
// route while it probes next. It does if it may only wait for a predecessor, and that route still carries its owner's
// outcomes. New messages that took a dead path would make the groups of their successors time out in turn.
func (g *Gateway) keepsRouteDuringProbe(
	stream *outStream, group *routeGroup, next routing.Route, oldest *backlog.Message,
) bool {
	probe := group.Retry.Probe
	isBlocked := probe != nil && probe.IsBlocked || g.hasUnsettledPredecessor(stream, group, oldest)
	// The timer waits for the probe, so one over a much slower path would hide a failure of the present route.
	return isBlocked && next.Path != group.Route.Path && !g.isMuchSlower(stream, next, group.Route) &&
		!g.isMuchSlower(stream, group.Route, next) && g.canWaitForProbe(stream, group, next, oldest) &&
		g.hasTimelyOutcome(stream, group)
}

// selectPendingRoute moves the group to the PendingRoute of its probe, if path is that of the route.
func (g *Gateway) selectPendingRoute(stream *outStream, group *routeGroup, path ir.Path) {
	if probe := group.Retry.Probe; probe != nil && probe.PendingRoute != nil && probe.PendingRoute.Path == path {
		g.selectRoute(stream, group, *probe.PendingRoute)
		probe.PendingRoute, probe.Through = nil, group.Unsettled.Maximum()
	}
}

// hasTimelyOutcome is hasTimelyAnswer for outcomes.
func (g *Gateway) hasTimelyOutcome(stream *outStream, group *routeGroup) bool {
	return g.hasTimelyAnswer(stream, group, func(retry *retryState) ir.Time {
		if retry.HighestAcknowledged == 0 { // AcknowledgedAt concerns an earlier route
			return 0
		}
		return retry.AcknowledgedAt
	})
}

// startChannelResends lets the acknowledged probe of confirmed count for its owner's channel groups that probe path
// too. Their probes get no answer while they wait for a predecessor.
func (g *Gateway) startChannelResends(stream *outStream, confirmed *routeGroup, path ir.Path) {
	if !g.block.HasRulesV3() || !confirmed.acceptsDeferral() {
		return
	}
	g.block.Work.AddWork(block.StepWork * len(stream.Groups))
	for _, group := range stream.Groups {
		probe := group.Retry.Probe
		if probe != nil && probe.Attempt.Path == path && group.isChannelGroup() &&
			group.hasSameOwner(&confirmed.groupKey) {
			g.startResend(stream, group, path, probe.Through)
		}
	}
}

// resendPredecessor advances the resend of the group that has the predecessor of message, if that takes the same
// path. It returns false while that resend has not reached the predecessor.
func (g *Gateway) resendPredecessor(stream *outStream, group *routeGroup, message *backlog.Message) bool {
	if !g.block.HasRulesV3() || !group.isChannelGroup() {
		return true
	}
	g.block.Work.AddWork(block.StepWork * len(stream.Groups))
	predecessor := message.DecodeHeader().Extension.Predecessor
	other := stream.findGroup(predecessor)
	if other == nil || other == group || other.IsRouteStale {
		return true
	}
	path := group.Retry.Resend.Attempt.Path
	g.resumeResend(stream, other, path, predecessor)
	if other.Retry.Resend == nil || other.Retry.Resend.Attempt.Path != path || predecessor > other.Retry.getResendEnd() {
		return true
	}
	return g.resendThrough(stream, other, predecessor) && g.canRetry(stream, group.Owner)
}

// resumeResend continues the group's completed resend over path if that ended before sequence, and the destination
// drops the group's messages. A successor of sequence would be dropped too. The pass repeats no message twice.
func (g *Gateway) resumeResend(stream *outStream, group *routeGroup, path ir.Path, sequence uint64) {
	resent := group.Retry.Resent
	if group.Retry.Resend == nil && resent != nil && resent.Attempt.Path == path && resent.Next <= sequence &&
		group.Route.Path == path && g.hasRecentDrops(stream, group) {
		g.startResend(stream, group, path, group.Unsettled.Maximum())
		group.Retry.Resend.Next = resent.Next
	}
}
