package routegroup

import (
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/ir"
)

// timerRate bounds the work of probes, requested attempts, expiry and rerouting. Resends have retryRate.
var timerRate = quota.RateLimit{PerSecond: 32 << 20, Burst: 32 << 20}

// getWakeTime returns when ServiceGroups next has work for the group, or ir.Never.
func (group *Group) getWakeTime(now ir.Time) ir.Time {
	if len(group.Requests) > 0 || group.IsRouteStale {
		return now
	}
	return min(group.CheckAt, group.Expiry.At)
}

// dueGroup is a group whose wake time has come.
type dueGroup struct {
	stream *GroupedStream
	group  *Group
}

// ServiceGroups runs the timers that are due, as far as the budgets allow; the others stay due. The
// first owner rotates from block to block, and so does each owner's first group, so none is starved.
func (s *Scheduler) ServiceGroups() {
	defer s.block.Work.SetClass(s.block.Work.SetClass(block.WorkTimers))
	s.block.Work.BorrowBudget(block.WorkClients, s.addedResendWork)
	now, height := s.block.Time, s.block.Height
	dueByOwner := map[string][]dueGroup{}
	for index := range s.streams {
		stream := collections.GetRotated(s.streams, index, height)
		for _, group := range stream.Groups {
			if group.getWakeTime(now) <= now {
				dueByOwner[group.Owner] = append(dueByOwner[group.Owner], dueGroup{stream, group})
			}
		}
	}
	owners := slices.Sorted(maps.Keys(dueByOwner))
	for index := range owners {
		due, distance := dueByOwner[collections.GetRotated(owners, index, height)], uint64(0)
		if !s.block.HasRulesV1() {
			slices.SortStableFunc(due, func(a, b dueGroup) int { return a.stream.Stream.Compare(b.stream.Stream) })
			distance = height / uint64(len(owners))
		}
		for position := 0; position < len(due) && !s.block.Work.IsSpent(); position++ {
			next := collections.GetRotated(due, position, distance)
			s.serviceGroup(next.stream, next.group)
		}
	}
	for _, stream := range s.streams {
		s.dropIdleGroups(stream)
	}
}

func (s *Scheduler) serviceGroup(stream *GroupedStream, group *Group) {
	// A message whose acknowledgement only waits for the settlement budget is not overdue.
	now, isSettling, wasResending := s.block.Time, stream.IsSettling(), group.Retry.isResending(s.block.Time)
	if s.getIdleTestTime(stream, group) <= now {
		s.TestPreferredPath(stream, group)
	}
	s.runAtTimerRate(group.Owner, func() {
		if group.IsRouteStale {
			s.RefreshRoute(stream, group)
		}
		s.makeRequestedAttempts(stream, group)
		if group.Expiry.At <= now && !isSettling {
			s.sweepExpired(stream, group)
		}
		if group.CheckAt <= now && !isSettling && !wasResending {
			s.checkGroup(stream, group)
		}
	})
	if wasResending && group.Retry.Resend != nil && !isSettling {
		s.continueResend(stream, group)
	}
}

// runAtTimerRate calls run and charges its work to owner, unless owner has used its share of timerRate.
func (s *Scheduler) runAtTimerRate(owner string, run func()) {
	rate, start := &s.shares.Timers, s.block.Work.GetUsed()
	if s.block.HasRulesV1() {
		run()
	} else if rate.HasTokens(owner, s.block.Time, timerRate) {
		run()
		rate.TakeTokens(owner, int64(s.block.Work.GetUsed()-start), s.block.Time, timerRate)
	}
}
