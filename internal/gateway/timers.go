package gateway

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

// serviceGroups runs the timers that are due, as far as the budgets allow; the others stay due. The
// first owner rotates from block to block, and so does each owner's first group, so none is starved.
func (g *Gateway) serviceGroups() {
	defer g.block.Work.SetClass(g.block.Work.SetClass(block.WorkTimers))
	g.block.Work.BorrowBudget(block.WorkClients, g.current.addedResendWork)
	now, height := g.block.Time, g.block.Height
	dueByOwner := map[string][]dueGroup{}
	for index := range g.state.OutStreams {
		stream := collections.GetRotated(g.state.OutStreams, index, height)
		for _, group := range stream.Groups {
			if group.getWakeTime(now) <= now {
				dueByOwner[group.Owner] = append(dueByOwner[group.Owner], dueGroup{stream, group})
			}
		}
	}
	owners := slices.Sorted(maps.Keys(dueByOwner))
	for index := range owners {
		due, distance := dueByOwner[collections.GetRotated(owners, index, height)], uint64(0)
		if !g.block.HasRulesV1() {
			slices.SortStableFunc(due, func(a, b dueGroup) int { return a.stream.Stream.Compare(b.stream.Stream) })
			distance = height / uint64(len(owners))
		}
		for position := 0; position < len(due) && !g.block.Work.IsSpent(); position++ {
			next := collections.GetRotated(due, position, distance)
			g.serviceGroup(next.stream, next.group)
		}
	}
	for _, stream := range g.state.OutStreams {
		g.dropIdleGroups(stream)
	}
}

func (g *Gateway) serviceGroup(stream *outStream, group *routeGroup) {
	// A message whose acknowledgement only waits for the settlement budget is not overdue.
	now, isSettling, wasResending := g.block.Time, stream.IsSettling(), group.Retry.isResending(g.block.Time)
	if g.getIdleTestTime(stream, group) <= now {
		g.testPreferredPath(stream, group)
	}
	g.runAtTimerRate(group.Owner, func() {
		if group.IsRouteStale {
			g.refreshRoute(stream, group)
		}
		g.makeRequestedAttempts(stream, group)
		if group.Expiry.At <= now && !isSettling {
			g.sweepExpired(stream, group)
		}
		if group.CheckAt <= now && !isSettling && !wasResending {
			g.checkGroup(stream, group)
		}
	})
	if wasResending && group.Retry.Resend != nil && !isSettling {
		g.continueResend(stream, group)
	}
}

// runAtTimerRate calls run and charges its work to owner, unless owner has used its share of timerRate.
func (g *Gateway) runAtTimerRate(owner string, run func()) {
	rate, start := &g.state.Shares.Timers, g.block.Work.GetUsed()
	if g.block.HasRulesV1() {
		run()
	} else if rate.HasTokens(owner, g.block.Time, timerRate) {
		run()
		rate.TakeTokens(owner, int64(g.block.Work.GetUsed()-start), g.block.Time, timerRate)
	}
}
