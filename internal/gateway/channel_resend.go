package gateway

import "github.com/fallowmere/hopgate/ir"

// An ordered channel whose messages have different send options spans several groups. Their resends over one path
// start together and keep the channel's order. Otherwise each change of group would cost a round trip.

// isChannelGroup reports whether the group is one of openChannelGroup.
func (group *routeGroup) isChannelGroup() bool { return group.Channel != "" && !group.isDeferred() }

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
// path. It returns false while that resend has not reached the predecessor. A group with several channels never waits.
func (g *Gateway) resendPredecessor(stream *outStream, group *routeGroup, message *savedMessage) bool {
	if !g.hasRulesV3() || !group.isChannelGroup() || group.Channel == overflowChannel {
		return true
	}
	g.work.addWork(stepWork * len(stream.Groups))
	predecessor := message.decodeHeader().Extension.Predecessor
	other := stream.findGroup(predecessor)
	if other == nil || other == group || other.IsRouteStale || other.Retry.Resend == nil ||
		other.Retry.Resend.Attempt.Path != group.Retry.Resend.Attempt.Path || predecessor > other.Retry.getResendEnd() {
		return true
	}
	return g.resendThrough(stream, other, predecessor) && g.canRetry(group.Owner)
}
