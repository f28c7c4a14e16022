package routegroup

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

// IsDeferred reports whether the destination has deferred the group's messages.
func (group *Group) IsDeferred() bool { return group.Channel == deferredChannel }

// AcceptsDeferral reports whether a notice moves the group's messages.
func (group *Group) AcceptsDeferral() bool {
	return !group.IsDeferred() && !group.IsSettlement && !group.NeedsResolution
}

// ApplyDeferralNotice moves message from origin to the deferred group with the same send options.
func (s *Scheduler) ApplyDeferralNotice(
	stream *GroupedStream, origin *Group, message *backlog.Message, deadline ir.Time,
) {
	if !origin.AcceptsDeferral() || stream.Cancelled.Contains(message.Sequence) {
		return
	}
	key := origin.Key
	key.Channel = deferredChannel
	group, ownedCount := s.matchGroup(stream, &key)
	if group == nil {
		group = newRouteGroup(key)
		group.Preferred, group.Route = origin.Preferred, origin.Route
		group.NoPath, group.IsRouteStale = origin.NoPath, origin.IsRouteStale
		s.addGroup(stream, group, s.getPoolCost(&key, ownedCount))
	}
	s.moveMessage(stream, origin, group, message, deadline)
}

// moveMessage moves message from origin to group, which has the same send options.
func (s *Scheduler) moveMessage(
	stream *GroupedStream, origin, group *Group, message *backlog.Message, deadline ir.Time,
) {
	// AddToGroup assumes a new message. This one has the timeout of origin, and a running sweep may be past it.
	expiry := &group.Expiry
	minTimeout := min(expiry.MinTimeout, origin.Expiry.MinTimeout)
	s.AddToGroup(stream, group, message, deadline)
	if expiry.MinTimeout = minTimeout; expiry.Next > 0 {
		expiry.Earliest = min(expiry.Earliest, deadline)
	}
	origin.Remove(message.Sequence)
}

// skipsResend reports whether the acknowledgement of the group's probe only says that it is still deferred.
func (group *Group) skipsResend() bool {
	return group.IsDeferred() && group.Unsettled.Minimum() < group.Retry.Probe.Next &&
		group.Retry.FailureCount%deferredResendInterval != 0
}
