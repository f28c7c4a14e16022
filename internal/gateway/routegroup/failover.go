package routegroup

import (
	"cmp"
	"math"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// failureMemory is how long a group remembers the paths that failed, beyond their round trips.
	failureMemory  = 10 * ir.Minute
	maxFailedPaths = 32
	// A group on an alternate path tests its preferred path after minTestInterval. The interval doubles with
	// each return, so a hub that passes only tests causes ever fewer stalls.
	minTestInterval, maxTestInterval = 4 * ir.Second, 10 * ir.Minute
	candidateTestInterval            = ir.Second
	// idleTestDelay is how long a test waits for a send. Tests without one are thus as rare as probes of a dead path.
	idleTestDelay = maxBackoff
)

// failoverState is a group's memory of failed paths and its way back to the preferred one.
type failoverState struct {
	Failures []pathFailure
	ForgetAt ir.Time
	// SelectedAt is when a failure or a test last changed the group's route. It is 0 before rules version 3.
	SelectedAt ir.Time `json:",omitempty"`
	// Count is how often a test has brought the group back to its preferred path.
	Count int
	// TestAt is when the next send causes a test of the preferred path. TestNumber is the attempt
	// number of the failover's first test, or 0.
	TestAt     ir.Time
	TestNumber uint64
	// ExpiredAt is when an expiry last counted as a failure. Messages that were saved before it say nothing new.
	ExpiredAt ir.Time `json:",omitempty"`
	// ExpiryDueAt is when the outcome of the last message that left the group at its deadline is overdue.
	ExpiryDueAt ir.Time `json:",omitempty"`
	// Candidate is the path that the group tests after that expiry, and takes once it has carried an acknowledgement.
	// CandidateFailsAt is one round trip after its first test, or 0 before that test.
	Candidate        *routing.Route `json:",omitempty"`
	CandidateFailsAt ir.Time        `json:",omitempty"`
}

type pathFailure struct {
	Path  ir.Path
	Count int
}

func (d *failoverState) getTestInterval() ir.Duration {
	return min(minTestInterval<<min(d.Count, 16), maxTestInterval)
}

func (d *failoverState) getFailureCount(path ir.Path) int {
	if index := slices.IndexFunc(d.Failures, func(f pathFailure) bool { return f.Path == path }); index >= 0 {
		return d.Failures[index].Count
	}
	return 0
}

func (d *failoverState) addFailure(path ir.Path) {
	failure := pathFailure{Path: path, Count: 1}
	if index := slices.IndexFunc(d.Failures, func(f pathFailure) bool { return f.Path == path }); index >= 0 {
		failure.Count += d.Failures[index].Count
		d.Failures = slices.Delete(d.Failures, index, index+1)
	}
	d.Failures = append(d.Failures[max(len(d.Failures)+1-maxFailedPaths, 0):], failure)
}

// limitFailures leaves no path more than one failure ahead of next. A path that failed for long
// while it had no alternative would otherwise not be tried until the others had failed as often.
func (d *failoverState) limitFailures(next ir.Path) {
	limit := d.getFailureCount(next) + 1
	for index := range d.Failures {
		d.Failures[index].Count = min(d.Failures[index].Count, limit)
	}
}

// newPenalty scores a path by the failures of its links and intermediate ledgers. The source cannot
// tell which part of a path failed, but the faulty part is in every failed path and so scores highest.
// A path's own failures count quadratically, so in the end every allowed path is tried.
func (s *Scheduler) newPenalty(failures []pathFailure) func(routing.Route) int {
	paths := map[ir.Path]int{}
	links := map[ir.LinkID]int{}
	ledgers := map[ir.LedgerID]int{}
	for _, failure := range failures {
		paths[failure.Path] = 4 * failure.Count * failure.Count
		for index, link := range failure.Path.Links() {
			links[link] += failure.Count
			if index > 0 {
				ledgers[s.block.Registry.GetProfile(link).From.ID] += failure.Count
			}
		}
	}
	return func(route routing.Route) int {
		penalty := paths[route.Path]
		for _, link := range route.Path.Links() {
			penalty += links[link] + ledgers[s.block.Registry.GetProfile(link).From.ID]
		}
		return penalty
	}
}

// avoidPath records that an attempt over failed timed out, and returns the group's next route. A slower
// path is allowed once the stall has lasted as long as its extra floor, or if the earliest
// deadline leaves no time for another try.
func (s *Scheduler) avoidPath(
	stream *GroupedStream, group *Group, failed ir.Path, oldest *backlog.Message,
) routing.Route {
	failover, now := &group.Failover, s.block.Time
	failover.recordFailure(failed, now)
	untilNextTry := s.GetRoundTrip(stream, group.Route.Path) + group.getBackoff(group.Route.Path)
	remaining := oldest.DecodeHeader().Deadline.Sub(now)
	request := group.NewRouteRequest(s.block, stream.Stream)
	getPenalty := s.newPenalty(failover.Failures)
	maxFloor := group.Preferred.Floor + now.Sub(group.Retry.OverdueSince) + OverdueSlack + streamrules.AcknowledgementInterval
	route, ok := routing.FindAlternate(s.block.Registry, request, maxFloor, getPenalty)
	slow, found := routing.FindAlternate(s.block.Registry, request, remaining, getPenalty)
	if found && slow.Floor > maxFloor && remaining < slow.Floor+2*untilNextTry {
		route, ok = slow, true
	} else if s.block.HasRulesV3() && found && slow.Floor > maxFloor {
		if remaining = group.getEarliestDeadline(oldest).Sub(now); remaining < slow.Floor {
			slow, found = routing.FindAlternate(s.block.Registry, request, remaining, getPenalty)
		}
		lead := 2 * untilNextTry
		if !ok || failover.getFailureCount(route.Path) > 0 {
			lead += group.estimateResendTime(oldest)
		}
		if found && slow.Floor > maxFloor && remaining < slow.Floor+lead {
			route, ok = slow, true
		}
	}
	if !ok {
		route = group.Preferred
	}
	return route
}

func (d *failoverState) recordFailure(failed ir.Path, now ir.Time) {
	if now > d.ForgetAt {
		d.Failures, d.Count = nil, 0
	}
	d.addFailure(failed)
}

// getEarliestDeadline returns a time before which none of the group's messages expires.
func (group *Group) getEarliestDeadline(oldest *backlog.Message) ir.Time {
	return oldest.First.Time.Add(group.Expiry.MinTimeout)
}

// estimateResendTime returns how long a resend of the whole group takes if no acknowledgement earns tokens meanwhile.
func (group *Group) estimateResendTime(oldest *backlog.Message) ir.Duration {
	return ir.Second * ir.Duration(int64(group.Unsettled.GetCardinality())*getRetryCost(oldest)/retryRate.PerSecond)
}

// AvoidExpiredPath counts an expiry as a failure of the message's first path, if its timeout was too short for it
// ever to be overdue. The message has left its group by now, so this concerns each group that it may have been in.
func (s *Scheduler) AvoidExpiredPath(stream *GroupedStream, origin *Group, message *backlog.Message, deadline ir.Time) {
	failed, timeout := message.First.Path, deadline.Sub(message.First.Time)
	if !s.block.HasRulesV3() || timeout > s.GetRoundTrip(stream, failed)+maxCongestionDelay {
		return
	}
	for _, group := range stream.Groups {
		s.block.Work.AddWork(block.StepWork)
		failover := &group.Failover
		if group.Route.Path != failed || !group.HasSameOwner(&origin.Key) ||
			group.TimeoutClass != backlog.GetTimeoutClass(timeout) ||
			!group.AcceptsDeferral() || group.IsRouteStale || failover.isTestingCandidate(s.block.Time) ||
			message.First.Time <= failover.ExpiredAt || group.Retry.HighestAcknowledged > message.Sequence {
			continue
		}
		failover.ExpiredAt = s.block.Time
		failover.recordFailure(failed, s.block.Time)
		if failover.Candidate != nil {
			failover.addFailure(failover.Candidate.Path)
		}
		route, ok := s.findTestRoute(stream, group, timeout, func(route routing.Route) bool { return route.Path != failed })
		s.selectRoute(stream, group, group.Route)
		if failover.Candidate = nil; ok {
			failover.Candidate, failover.TestAt, failover.CandidateFailsAt = &route, 0, 0
			if !group.Unsettled.IsEmpty() {
				s.startResend(stream, group, route.Path, group.Unsettled.Maximum())
			}
		}
	}
}

// confirmCandidate moves a group to its candidate if an acknowledgement took that path.
func (s *Scheduler) confirmCandidate(stream *GroupedStream, group *Group, path ir.Path) {
	if candidate := group.Failover.Candidate; candidate != nil && path == candidate.Path {
		s.moveGroup(stream, group, *candidate)
	}
}

// moveGroup selects a route that is known to work, and resends over it.
func (s *Scheduler) moveGroup(stream *GroupedStream, group *Group, route routing.Route) {
	if s.selectRoute(stream, group, route); !group.Unsettled.IsEmpty() {
		s.startResend(stream, group, route.Path, group.Unsettled.Maximum())
	}
}

func (d *failoverState) isTestingCandidate(now ir.Time) bool {
	return d.Candidate != nil && now < d.CandidateFailsAt
}

// testCandidate repeats the newest message, which alone may still arrive in time, for one round trip from the first
// test. It reports whether it did.
func (s *Scheduler) testCandidate(stream *GroupedStream, group *Group) bool {
	failover, now := &group.Failover, s.block.Time
	if failover.Candidate != nil && failover.CandidateFailsAt == 0 {
		failover.CandidateFailsAt = now.Add(s.GetRoundTrip(stream, failover.Candidate.Path))
	}
	if !failover.isTestingCandidate(now) {
		return false
	}
	newest := stream.LoadMessage(group.Unsettled.Maximum())
	s.retryFromBudget(stream, group, newest, stream.StartAttempt(failover.Candidate.Path))
	failover.TestAt = now.Add(candidateTestInterval)
	return true
}

// findTestRoute returns the route with the fewest failures among those up to maxFloor that isEligible accepts.
func (s *Scheduler) findTestRoute(
	stream *GroupedStream, group *Group, maxFloor ir.Duration, isEligible func(routing.Route) bool,
) (routing.Route, bool) {
	request, getPenalty := group.NewRouteRequest(s.block, stream.Stream), s.newPenalty(group.Failover.Failures)
	route, ok := routing.FindAlternate(s.block.Registry, request, maxFloor, func(route routing.Route) int {
		if !isEligible(route) {
			return math.MaxInt
		}
		return getPenalty(route)
	})
	return route, ok && isEligible(route)
}

// selectRoute makes route the group's path after a failure.
func (s *Scheduler) selectRoute(stream *GroupedStream, group *Group, route routing.Route) {
	failover, now := &group.Failover, s.block.Time
	failover.limitFailures(route.Path)
	if group.Route == group.Preferred && route != group.Preferred {
		failover.TestAt = now.Add(failover.getTestInterval())
		failover.TestNumber = 0
	}
	if route != group.Route {
		s.changeRoute(group, route)
		group.Retry.HighestAcknowledged, group.Retry.DroppedAt, failover.Candidate = 0, 0, nil
	}
	failover.ForgetAt = now.Add(s.GetRoundTrip(stream, route.Path) + maxTestInterval + failureMemory)
}

func (s *Scheduler) changeRoute(group *Group, route routing.Route) {
	if group.Route = route; s.block.HasRulesV3() {
		group.Failover.SelectedAt = s.block.Time
	}
}

// TestPreferredPath periodically repeats the oldest message of a group on an alternate path over the preferred
// path. A newer ordered message would wait for its predecessors, and not be acknowledged.
func (s *Scheduler) TestPreferredPath(stream *GroupedStream, group *Group) {
	failover := &group.Failover
	if group.Route == group.Preferred && failover.Candidate == nil || failover.TestAt > s.block.Time {
		return
	}
	defer s.block.Work.SetClass(s.block.Work.SetClass(block.WorkTimers))
	if s.block.Work.IsSpent() {
		return
	}
	s.runAtTimerRate(group.Owner, func() {
		if s.testCandidate(stream, group) || group.Route == group.Preferred {
			return
		}
		for _, path := range s.listTestPaths(stream, group) {
			attempt := stream.StartAttempt(path)
			s.retryFromBudget(stream, group, stream.LoadMessage(group.Unsettled.Minimum()), attempt)
			failover.TestNumber = cmp.Or(failover.TestNumber, attempt.Number)
			s.sharePathTest(stream, group, attempt.Number)
		}
		failover.TestAt = s.block.Time.Add(failover.getTestInterval())
	})
}

// getIdleTestTime returns when a group on a much slower path tests its preferred path without a send, or ir.Never.
func (s *Scheduler) getIdleTestTime(stream *GroupedStream, group *Group) ir.Time {
	if !s.block.HasRulesV3() || group.Route == group.Preferred || group.NoPath != nil || group.IsRouteStale ||
		group.Unsettled.IsEmpty() || !s.isMuchSlower(stream, group.Route, group.Preferred) {
		return ir.Never
	}
	return group.Failover.TestAt.Add(idleTestDelay)
}

// scheduleCheck returns the CheckAt of a group whose attempt is overdue at due.
func (s *Scheduler) scheduleCheck(stream *GroupedStream, group *Group, due ir.Time) ir.Time {
	return s.block.ScheduleAt(min(due, s.getIdleTestTime(stream, group)))
}

// listTestPaths returns the preferred path and, if there are others that are much faster than the group's, one of
// those. That one counts as failed until it answers, so that they take turns.
func (s *Scheduler) listTestPaths(stream *GroupedStream, group *Group) []ir.Path {
	paths := []ir.Path{group.Preferred.Path}
	if !s.block.HasRulesV3() || !s.isMuchSlower(stream, group.Route, group.Preferred) {
		return paths
	}
	if route, ok := s.findTestRoute(stream, group, group.Route.Floor/2, func(route routing.Route) bool {
		return route != group.Preferred && s.isMuchSlower(stream, group.Route, route)
	}); ok {
		group.Failover.addFailure(route.Path)
		paths = append(paths, route.Path)
	}
	return paths
}

// confirmFasterPath moves a group from a slow detour to another alternate path whose test is acknowledged.
func (s *Scheduler) confirmFasterPath(stream *GroupedStream, group *Group, path ir.Path) {
	if !s.block.HasRulesV3() || path == group.Route.Path || group.Failover.getFailureCount(path) == 0 ||
		!routing.IsAllowed(s.block.Registry, group.NewRouteRequest(s.block, stream.Stream), path) {
		return
	}
	route := routing.Route{Path: path, Floor: routing.GetFloor(s.block.Registry, path)}
	if s.isMuchSlower(stream, group.Route, route) {
		s.moveGroup(stream, group, route)
		group.Failover.Count++
	}
}

// confirmPreferredPath ends a failover once a test is acknowledged. The test was behind the path's
// backlog, so that has drained too. What is on a much slower path is resent: it would otherwise
// delay its successors on ordered channels, and the detection of the group's next failure.
func (s *Scheduler) confirmPreferredPath(stream *GroupedStream, group *Group, path ir.Path, number uint64) {
	if group.Route == group.Preferred || group.Failover.TestNumber == 0 || number < group.Failover.TestNumber {
		return
	}
	if path != group.Preferred.Path {
		s.confirmFasterPath(stream, group, path)
		return
	}
	if s.isMuchSlower(stream, group.Route, group.Preferred) && !group.Unsettled.IsEmpty() {
		s.startResend(stream, group, path, group.Unsettled.Maximum())
	}
	s.changeRoute(group, group.Preferred)
	group.Failover.TestNumber = 0
	group.Failover.Count++
}

// isMuchSlower reports whether an outcome returns over fast before an attempt over slow has arrived.
func (s *Scheduler) isMuchSlower(stream *GroupedStream, slow, fast routing.Route) bool {
	return slow.Floor > fast.Floor+s.GetRoundTrip(stream, fast.Path)
}
