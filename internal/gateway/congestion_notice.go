package gateway

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

// applyNotice replaces the hints, and adapts each group's timeout and path to them.
func (r *retrier) applyNotice(notice *ir.CongestionNotice) {
	defer r.work.setClass(r.work.setClass(workTimers))
	r.state.Limiter.SetHints(notice.Hints, r.head.Time)
	for index := range r.streams.state.OutStreams {
		stream := getRotated(r.streams.state.OutStreams, index, r.head.Height)
		for _, group := range stream.Groups {
			if !group.IsSettlement && !group.IsRouteStale && group.Route.Path.Len() > 0 {
				r.extendTimeout(stream, group)
				r.avoidCongestion(stream, group, r.state.Limiter.Hints.GetExtraFloor(r.registry, group.Route.Path))
			}
		}
	}
}

// extendTimeout adds the reported delays to the group's timeout. A delay that covers the whole time since the
// group's first timeout means that its preferred path was down and now delivers the backlog. The group
// then stops resending and returns to that path, which a test would do only a round trip later.
func (r *retrier) extendTimeout(stream *outStream, group *routeGroup) {
	hints, retry, now := r.state.Limiter.Hints, &group.Retry, r.head.Time
	delay, longest := hints.GetDelay(r.registry, group.Preferred.Path)
	failedAt := retry.OverdueSince
	if group.Route != group.Preferred {
		failedAt = group.Failover.StartedAt
	}
	hasResumed := failedAt > 0 && longest >= now.Sub(failedAt)+overdueSlack
	if group.Route != group.Preferred && !hasResumed {
		delay, _ = hints.GetDelay(r.registry, group.Route.Path)
	}
	first, overdue := stream.messages.Next(), ir.Duration(0)
	if !group.Unsettled.IsEmpty() {
		first = group.Unsettled.Minimum()
	}
	if hasResumed && retry.OverdueSince > 0 {
		overdue = now.Sub(retry.OverdueSince)
	}
	roundTrip := r.getRoundTrip(stream, group.Preferred.Path)
	if !group.Extension.Extend(delay, first, stream.messages.Next()-1, roundTrip, overdue, now) || !hasResumed {
		return
	}
	retry.Probe, retry.Resend, retry.FailureCount, retry.OverdueSince = nil, nil, 0, 0
	if !group.Unsettled.IsEmpty() {
		group.CheckAt = now
	}
	if group.Route != group.Preferred {
		r.returnToPreferred(stream, group, group.Failover.FirstSequence)
	}
}

// avoidCongestion moves the group to a path without a limit, if extraFloor is not 0 and allows for one.
func (r *retrier) avoidCongestion(stream *outStream, group *routeGroup, extraFloor ir.Duration) {
	hints := r.state.Limiter.Hints
	if extraFloor == 0 || group.Unsettled.IsEmpty() || group.Retry.FailureCount > 0 || r.work.isSpent() {
		return
	}
	hasLimit := func(path ir.Path) bool { return hints.HasLimit(r.registry, path) }
	route, ok := r.findFreeRoute(stream, group, extraFloor, hasLimit)
	if !ok {
		return
	}
	failover := &group.Failover
	failover.AvoidsLimit = route != group.Preferred && (failover.AvoidsLimit || group.Route == group.Preferred)
	r.switchRoute(stream, group, route)
	// The longer a group was refused before it could take route, the longer it stays.
	stay := minTestInterval + 8*max(route.Floor-group.Preferred.Floor, 0)
	failover.TestAt = min(failover.TestAt, r.head.Time.Add(stay))
}

// avoidRateLimit moves a group whose messages are queued for wait to a path on which they arrive earlier. Such
// a queue need not cause the refusals that give a hint an ExtraFloor. From a path around a link's configured
// limit the group returns after a test, as from a failed path.
func (r *retrier) avoidRateLimit(stream *outStream, group *routeGroup, wait ir.Duration) {
	if wait > maxUnpredictedWait && r.state.Limiter.Hints.HasLimit(r.registry, group.Route.Path) {
		r.avoidCongestion(stream, group, wait-maxUnpredictedWait)
	}
	_, bottleneck := r.state.Limiter.GetWait(r.registry, group.Owner, group.Route.Path)
	if !bottleneck.IsConfigured || wait < overdueSlack || group.Retry.FailureCount > 0 {
		return
	}
	hasLimit := func(path ir.Path) bool { return slices.Contains(path.Links(), bottleneck.Link) }
	if route, ok := r.findFreeRoute(stream, group, wait, hasLimit); ok {
		group.Failover.AvoidsLimit = false
		r.switchRoute(stream, group, route)
	}
}

// findFreeRoute returns the fastest path within extraFloor that has no limit and no recent failure.
func (r *retrier) findFreeRoute(
	stream *outStream, group *routeGroup, extraFloor ir.Duration, hasLimit func(ir.Path) bool,
) (routing.Route, bool) {
	group.Failover.forgetFailures(r.head.Time)
	getFailurePenalty := r.newPenalty(group.Failover.Failures)
	getPenalty := func(route routing.Route) int {
		if hasLimit(route.Path) {
			return 1
		}
		return getFailurePenalty(route)
	}
	request := r.groups.newRouteRequest(stream, group)
	route, ok := routing.FindAlternate(r.registry, request, group.Preferred.Floor+extraFloor, getPenalty)
	return route, ok && getPenalty(route) == 0
}
