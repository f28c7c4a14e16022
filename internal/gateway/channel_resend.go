package gateway

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// An ordered channel whose messages have different send options spans several groups. Their resends over one path
// start together and keep the channel's order. Otherwise each change of group would cost a round trip.

// isChannelGroup reports whether the group is one of openChannelGroup.
func (group *routeGroup) isChannelGroup() bool { return group.Channel != "" && !group.isDeferred() }

// hasUnsettledPredecessor reports whether oldest, a channel group's oldest message, follows one of another group.
func (g *Gateway) hasUnsettledPredecessor(stream *outStream, group *routeGroup, oldest *savedMessage) bool {
	if !g.hasRulesV3() || !group.isChannelGroup() {
		return false
	}
	g.work.addWork(stepWork * len(stream.Groups))
	return stream.findGroup(oldest.decodeHeader().Extension.Predecessor) != nil
}

// isBlockedOnWorkingPath reports whether a channel group's overdue attempt may have waited for a predecessor, and path
// has carried a drop notice for its owner since the attempt's acknowledgement was expected. Such a timeout is no
// failure of path. That of a probe without an unsettled predecessor always is, because a hub may drop only some
// messages. An outcome does not count, because an overloaded hub always passes some.
func (g *Gateway) isBlockedOnWorkingPath(stream *outStream, group *routeGroup, path ir.Path) bool {
	probe := group.Retry.Probe
	if !g.hasRulesV3() || !group.isChannelGroup() || path != group.Route.Path || probe != nil && !probe.IsBlocked {
		return false
	}
	g.work.addWork(stepWork * len(stream.Groups))
	expectedAt := g.state.Time.Add(-getOverdueSlack(path, group.Route.Floor))
	return slices.ContainsFunc(stream.Groups, func(other *routeGroup) bool {
		return other.Route.Path == path && other.hasSameOwner(&group.groupKey) && other.Retry.DroppedAt > expectedAt
	})
}

// startChannelResends lets the acknowledged probe of confirmed count for its owner's channel groups that probe path
// too. Their probes get no answer while they wait for a predecessor.
func (g *Gateway) startChannelResends(stream *outStream, confirmed *routeGroup, path ir.Path) {
	if !g.hasRulesV3() || !confirmed.acceptsDeferral() {
		return
	}
	g.work.addWork(stepWork * len(stream.Groups))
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
func (g *Gateway) resendPredecessor(stream *outStream, group *routeGroup, message *savedMessage) bool {
	if !g.hasRulesV3() || !group.isChannelGroup() {
		return true
	}
	g.work.addWork(stepWork * len(stream.Groups))
	predecessor := message.decodeHeader().Extension.Predecessor
	other := stream.findGroup(predecessor)
	if other == nil || other == group || other.IsRouteStale {
		return true
	}
	path := group.Retry.Resend.Attempt.Path
	g.resumeResend(stream, other, path, predecessor)
	if other.Retry.Resend == nil || other.Retry.Resend.Attempt.Path != path || predecessor > other.Retry.getResendEnd() {
		return true
	}
	return g.resendThrough(stream, other, predecessor) && g.canRetry(group.Owner)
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
