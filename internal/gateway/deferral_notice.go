package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/ir"
)

// A destination tells the source which messages it has deferred. Without that notice the source would
// take their path for dead, and would probe with them in vain instead of resending messages that are lost.
// A notice binds no digest, because it decides nothing: a false one only delays resends.

const (
	// deferredChannel is the Channel of the group to which a notice moves a message.
	deferredChannel = "deferred"
	// deferredResendInterval is after how many probes such a group resends all of its messages although
	// its oldest is still deferred. The destination may have dropped others that could execute.
	deferredResendInterval = 16
)

func (group *routeGroup) isDeferred() bool { return group.Channel == deferredChannel }

// acceptsDeferral reports whether a notice moves the group's messages.
func (group *routeGroup) acceptsDeferral() bool {
	return !group.isDeferred() && !group.IsSettlement && !group.NeedsResolution
}

// applyDeferralNotice moves message from origin to the deferred group with the same send options.
func (g *Gateway) applyDeferralNotice(stream *outStream, origin *routeGroup, message *backlog.Message, deadline ir.Time) {
	if !origin.acceptsDeferral() || stream.Cancelled.Contains(message.Sequence) {
		return
	}
	key := origin.groupKey
	key.Channel = deferredChannel
	group, ownedCount := g.matchGroup(stream, &key)
	if group == nil {
		group = newRouteGroup(key)
		group.Preferred, group.Route = origin.Preferred, origin.Route
		group.NoPath, group.IsRouteStale = origin.NoPath, origin.IsRouteStale
		g.addGroup(stream, group, g.getPoolCost(&key, ownedCount))
	}
	g.moveMessage(stream, origin, group, message, deadline)
}

// moveMessage moves message from origin to group, which has the same send options.
func (g *Gateway) moveMessage(stream *outStream, origin, group *routeGroup, message *backlog.Message, deadline ir.Time) {
	// addToGroup assumes a new message. This one has the timeout of origin, and a running sweep may be past it.
	expiry := &group.Expiry
	minTimeout := min(expiry.MinTimeout, origin.Expiry.MinTimeout)
	g.addToGroup(stream, group, message, deadline)
	if expiry.MinTimeout = minTimeout; expiry.Next > 0 {
		expiry.Earliest = min(expiry.Earliest, deadline)
	}
	origin.remove(message.Sequence)
}

// skipsResend reports whether the acknowledgement of the group's probe only says that it is still deferred.
func (group *routeGroup) skipsResend() bool {
	return group.isDeferred() && group.Unsettled.Minimum() < group.Retry.Probe.Next &&
		group.Retry.FailureCount%deferredResendInterval != 0
}
