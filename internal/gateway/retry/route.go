package retry

import (
	"math"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// nearFloorMargin is how much slower than a preferred path that has failed a path may be to replace it at once.
	// Detecting the failure takes about as long.
	nearFloorMargin = 4 * ir.Second
	// A path that is only suspected or slow is replaced by one that adds at most its delay, or else equalFloorMargin,
	// or one part in equalFloorDivisor of its floor.
	equalFloorMargin, equalFloorDivisor = 250, 100
	// routeLifetime bounds the age of a route while the preferred path has a fault, because recent answers count.
	routeLifetime = 5 * ir.Second
	// minSearchInterval separates a group's searches while the condition of its route is unchanged. An overloaded
	// network reports a change in almost every block, and a search of each group for each would add to the overload.
	minSearchInterval = ir.Second
)

// searchState is a group's last search for an alternate path.
type searchState struct {
	// At is its time, and Condition that of the route that it selected.
	At        ir.Time
	Condition condition `json:",omitempty"`
	// IsDeferred is set while an event since then waits for minSearchInterval.
	IsDeferred bool `json:",omitempty"`
}

// RefreshRoutes follows a revision. Each group searches its paths at its next send or timer.
func (s *Scheduler) RefreshRoutes() {
	for _, stream := range s.streams {
		for _, group := range stream.Groups {
			group.IsRouteStale = true
		}
	}
}

// isOutdated reports whether an event since the selection of the group's route may have changed the best one.
func (s *Scheduler) isOutdated(group *Group) bool {
	return group.IsRouteStale || group.TableVersion != s.state.Version || group.RouteExpiresAt == 0
}

// UpdateRoute makes the group's routes current.
func (s *Scheduler) UpdateRoute(stream *Stream, group *Group) {
	if !s.isOutdated(group) && s.block.Time < group.RouteExpiresAt {
		return
	}
	if group.IsRouteStale {
		s.findPreferredRoute(stream, group)
	}
	group.TableVersion, group.RouteExpiresAt = s.state.Version, ir.Never
	if len(group.Flights) > 0 {
		group.CheckAt = s.block.Time
	}
	if group.NoPath == nil && !group.IsSettlement && !group.NeedsResolution {
		s.selectRoute(stream, group)
	}
}

// findPreferredRoute adapts the group to the registry in force, and queues the messages on paths that it forbids.
func (s *Scheduler) findPreferredRoute(stream *Stream, group *Group) {
	switch group.IsRouteStale = false; {
	case group.NeedsResolution:
	case group.IsSettlement:
		path := ir.NewPath(ir.GetSettlementLink(stream.id.Source, stream.id.Destination))
		group.Preferred = routing.Route{Path: path, Floor: routing.GetFloor(s.block.Registry, path)}
	default:
		request := group.NewRouteRequest(s.block, stream.id)
		group.Preferred, group.NoPath = routing.FindPreferred(s.block.Registry, request)
		for _, f := range group.listFlights() {
			if path := f.Attempt.Path; f.State.isInTransit() && group.NoPath == nil && path != group.Preferred.Path &&
				!routing.IsAllowed(s.block.Registry, request, path) {
				s.moveFlight(stream, group, f, stateQueued)
			}
		}
	}
	group.usePreferredRoute()
}

func (group *Group) usePreferredRoute() {
	group.Route, group.Detour, group.Search = group.Preferred, routing.Route{}, searchState{}
}

// Bit offsets of the parts of a penalty. The condition counts most.
const penaltyConditionShift, penaltyFailureShift = 56, 1

// getPenalty ranks a path. Of the working ones, that with the fewest timeouts on its links is best, and then one that
// is known to answer. Degraded ones rank by their floor and reported delay. Of those that are down, the last to have
// answered is best, so a path that has failed gets new messages again only after evidence.
func (s *Scheduler) getPenalty(stream *Stream, path ir.Path) int {
	s.block.Work.AddWork(block.StepWork * path.Len())
	links, record := s.summarizeLinks(path), stream.findPath(path)
	current := s.combineConditions(links, record)
	penalty := int(current) << penaltyConditionShift
	switch {
	case current == conditionWorking && s.hasRecentAnswer(record):
		penalty += links.failureCount << penaltyFailureShift
	case current == conditionWorking:
		penalty += links.failureCount<<penaltyFailureShift + 1
	case current == conditionDegraded:
		penalty += int(routing.GetFloor(s.block.Registry, path)+links.delay) << penaltyFailureShift
	case current == conditionDown && record != nil:
		penalty += int(s.block.Time - record.AnsweredAt)
	case current == conditionDown:
		penalty += int(s.block.Time)
	}
	return penalty
}

// isFaultless reports whether a path with penalty works and has no suspected link.
func isFaultless(penalty int) bool { return penalty>>penaltyFailureShift == 0 }

// getMaxFloor returns a floor above which a path is too slow for every message of the group.
func (group *Group) getMaxFloor() ir.Duration { return 1 << group.TimeoutClass }

// getNearFloor returns the highest floor of a path that may replace preferred at once.
func (s *Scheduler) getNearFloor(stream *Stream, preferred routing.Route) ir.Duration {
	links, record := s.summarizeLinks(preferred.Path), stream.findPath(preferred.Path)
	margin := max(equalFloorMargin, preferred.Floor/equalFloorDivisor, links.delay)
	if links.stoppedAt != 0 || record != nil && record.Condition != conditionWorking {
		margin = max(margin, nearFloorMargin)
	}
	return preferred.Floor + margin
}

// selectRoute keeps the group on its preferred path while that is faultless, and otherwise searches if that is due.
func (s *Scheduler) selectRoute(stream *Stream, group *Group) {
	now, search := s.block.Time, &group.Search
	preferredPenalty, nearFloor := s.getPenalty(stream, group.Preferred.Path), s.getNearFloor(stream, group.Preferred)
	group.RouteExpiresAt, search.IsDeferred = now.Add(routeLifetime), false
	switch due := search.At.Add(minSearchInterval); {
	case isFaultless(preferredPenalty):
		group.usePreferredRoute()
		group.RouteExpiresAt = ir.Never
	case group.Route.Floor <= nearFloor && isFaultless(s.getPenalty(stream, group.Route.Path)):
		group.Detour = routing.Route{}
	case now < due && s.getCondition(stream, group.Route.Path) == search.Condition:
		group.RouteExpiresAt, search.IsDeferred = due, true
	default:
		s.searchRoute(stream, group, preferredPenalty, nearFloor)
		search.At, search.Condition = now, s.getCondition(stream, group.Route.Path)
	}
}

// searchRoute sets Route to the best of the paths with at most nearFloor. If that is down, it takes the Detour once the
// outage has lasted as long as the detour adds, which at most doubles the least delay.
func (s *Scheduler) searchRoute(stream *Stream, group *Group, preferredPenalty int, nearFloor ir.Duration) {
	request := group.NewRouteRequest(s.block, stream.id)
	isOnlySlow := s.isOnlySlow(stream, group.Preferred.Path)
	getPenalty := func(route routing.Route) int {
		// The load of the route in use may be the group's own.
		if isOnlySlow && route != group.Route && s.addsLoad(route.Path, group.Preferred.Path) {
			return math.MaxInt
		}
		return s.getPenalty(stream, route.Path)
	}
	near, ok := routing.FindAlternate(s.block.Registry, request, min(nearFloor, group.getMaxFloor()), getPenalty)
	if !ok || getPenalty(near)>>penaltyFailureShift >= preferredPenalty>>penaltyFailureShift {
		near = group.Preferred
	}
	group.Route, group.Detour = near, routing.Route{}
	nearCondition := s.getCondition(stream, near.Path)
	if nearCondition == conditionWorking || s.isOnlySlow(stream, near.Path) {
		return
	}
	getCondition := func(route routing.Route) int { return int(s.getCondition(stream, route.Path)) }
	detour, ok := routing.FindAlternate(s.block.Registry, request, group.getMaxFloor(), getCondition)
	if !ok || getCondition(detour) >= int(nearCondition) || !condition(getCondition(detour)).isUsable() {
		return
	}
	if group.Detour = detour; nearCondition == conditionDown {
		record := stream.openPath(near.Path)
		downSince := max(s.summarizeLinks(near.Path).stoppedAt, record.FailedAt, record.AnsweredAt)
		if at := downSince.Add(detour.Floor - nearFloor); at <= s.block.Time {
			group.Route = detour
		} else {
			group.RouteExpiresAt = min(group.RouteExpiresAt, at)
		}
	}
}
