package gateway

import (
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/ir"
)

// timerInterval is the granularity of the groups' timers.
const timerInterval ir.Duration = 250

// timerRate bounds the work of probes, requested attempts, expiry and rerouting. Resends have retryRate.
var timerRate = share.RateLimit{PerSecond: 32 << 20, Burst: 32 << 20}

// scheduleAt returns the time for a group's timer that must not fire before t.
func (c *blockContext) scheduleAt(t ir.Time) ir.Time { return roundUp(t, timerInterval, c.getPhase()) }

// getWakeTime returns when serviceGroups next has work for the group, or ir.Never.
func (group *routeGroup) getWakeTime(now ir.Time) ir.Time {
	if len(group.Requests) > 0 || group.IsRouteStale {
		return now
	}
	return min(group.CheckAt, group.Expiry.At)
}

// dueGroup is a group whose wake time has come.
type dueGroup struct {
	stream *outStream
	group  *routeGroup
}

func compareDueGroups(a, b dueGroup) int { return a.stream.Stream.Compare(b.stream.Stream) }

// getRotated returns the element at index of elements rotated left by distance.
func getRotated[T any](elements []T, index int, distance uint64) T {
	return elements[(distance+uint64(index))%uint64(len(elements))]
}

// serviceGroups runs the timers that are due, as far as the budgets allow; the others stay due. The
// first owner rotates from block to block, and so does each owner's first group, so none is starved.
func (r *retrier) serviceGroups() {
	defer r.work.setClass(r.work.setClass(workTimers))
	now, height := r.head.Time, r.head.Height
	dueByOwner := map[string][]dueGroup{}
	var releasing []dueGroup
	for index := range r.streams.state.OutStreams {
		stream := getRotated(r.streams.state.OutStreams, index, height)
		for _, group := range stream.Groups {
			if group.getWakeTime(now) <= now {
				dueByOwner[group.Owner] = append(dueByOwner[group.Owner], dueGroup{stream, group})
			}
			if group.getReleaseTime() <= now {
				releasing = append(releasing, dueGroup{stream, group})
			}
		}
	}
	owners := slices.Sorted(maps.Keys(dueByOwner))
	for index := range owners {
		due, distance := dueByOwner[getRotated(owners, index, height)], uint64(0)
		if !r.hasRulesV1() {
			slices.SortStableFunc(due, compareDueGroups)
			distance = height / uint64(len(owners))
		}
		for position := 0; position < len(due) && !r.work.isSpent(); position++ {
			next := getRotated(due, position, distance)
			r.serviceGroup(next.stream, next.group)
		}
	}
	r.releaseQueued(releasing)
	for _, stream := range r.streams.state.OutStreams {
		r.groups.dropIdleGroups(stream)
	}
}

func (r *retrier) serviceGroup(stream *outStream, group *routeGroup) {
	// A message whose acknowledgement only waits for the settlement budget is not overdue.
	now, isSettling, wasResending := r.head.Time, stream.isSettling(), group.Retry.Resend != nil
	r.retryBudget.runAtTimerRate(group.Owner, func() {
		if group.IsRouteStale {
			r.groups.refreshRoute(stream, group)
		}
		r.makeRequestedAttempts(stream, group)
		if group.Expiry.At <= now && !isSettling {
			r.sweepExpired(stream, group)
		}
		if group.CheckAt <= now && !isSettling && !wasResending {
			r.checkGroup(stream, group)
		}
	})
	if wasResending && group.Retry.Resend != nil && !isSettling {
		r.continueResend(stream, group)
	}
}

// addToGroup starts the timers for a message that has just made an attempt on the group's path.
func (r *retrier) addToGroup(stream *outStream, group *routeGroup, message *savedMessage, deadline ir.Time) {
	group.Unsettled.Add(message.sequence)
	if group.CheckAt == ir.Never && group.NoPath == nil {
		group.CheckAt = r.scheduleAt(r.head.Time.Add(r.getRoundTrip(stream, group.Route.Path)))
	}
	if !group.IsSettlement {
		group.Expiry.At = min(group.Expiry.At, r.scheduleAt(deadline+1))
		group.Expiry.MinTimeout = min(group.Expiry.MinTimeout, deadline.Sub(r.head.Time))
	}
}
