package gateway

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// failureMemory is how long a lane remembers the paths that failed, beyond their round trips.
	failureMemory  = 10 * ir.Minute
	maxFailedPaths = 32
	// A lane on a detour tests its preferred path after minTestInterval. The interval doubles with
	// each return, so a hub that passes only tests causes ever fewer stalls.
	minTestInterval, maxTestInterval = 4 * ir.Second, 10 * ir.Minute
)

// detourState is a lane's memory of failed paths and its way back to the preferred one.
type detourState struct {
	Failures []pathFailure
	ForgetAt ir.Time
	// Count is how often a test has brought the lane back to its preferred path.
	Count int
	// TestAt is when the next send causes a test of the preferred path. TestNumber is the attempt
	// number of the detour's first test, or 0.
	TestAt     ir.Time
	TestNumber uint64
}

type pathFailure struct {
	Path  ir.Path
	Count int
}

func (d *detourState) getTestInterval() ir.Duration {
	return min(minTestInterval<<min(d.Count, 16), maxTestInterval)
}

func (d *detourState) getFailureCount(path ir.Path) int {
	if index := slices.IndexFunc(d.Failures, func(f pathFailure) bool { return f.Path == path }); index >= 0 {
		return d.Failures[index].Count
	}
	return 0
}

func (d *detourState) addFailure(path ir.Path) {
	failure := pathFailure{Path: path, Count: 1}
	if index := slices.IndexFunc(d.Failures, func(f pathFailure) bool { return f.Path == path }); index >= 0 {
		failure.Count += d.Failures[index].Count
		d.Failures = slices.Delete(d.Failures, index, index+1)
	}
	d.Failures = append(d.Failures[max(len(d.Failures)+1-maxFailedPaths, 0):], failure)
}

// limitFailures leaves no path more than one failure ahead of next. A path that failed for long
// while it had no alternative would otherwise not be tried until the others had failed as often.
func (d *detourState) limitFailures(next ir.Path) {
	limit := d.getFailureCount(next) + 1
	for index := range d.Failures {
		d.Failures[index].Count = min(d.Failures[index].Count, limit)
	}
}

// newPenalty scores a path by the failures of its links and intermediate ledgers. The source cannot
// tell which part of a path failed, but the faulty part is in every failed path and so scores highest.
// A path's own failures count quadratically, so in the end every allowed path is tried.
func (g *Gateway) newPenalty(failures []pathFailure) func(routing.Route) int {
	paths := map[ir.Path]int{}
	links := map[ir.LinkID]int{}
	ledgers := map[ir.LedgerID]int{}
	for _, failure := range failures {
		paths[failure.Path] = 4 * failure.Count * failure.Count
		for index, link := range failure.Path.Links() {
			links[link] += failure.Count
			if index > 0 {
				ledgers[g.registry.GetProfile(link).From.ID] += failure.Count
			}
		}
	}
	return func(route routing.Route) int {
		penalty := paths[route.Path]
		for _, link := range route.Path.Links() {
			penalty += links[link] + ledgers[g.registry.GetProfile(link).From.ID]
		}
		return penalty
	}
}

// avoidPath records that an attempt over failed timed out, and chooses the lane's next path. A slower
// path is allowed once the stall has lasted as long as its extra floor, or if the oldest message's
// deadline leaves no time for another try.
func (g *Gateway) avoidPath(stream *outStream, l *lane, failed ir.Path, oldest *savedMessage) {
	detour, now := &l.Detour, g.state.Time
	if now > detour.ForgetAt {
		detour.Failures, detour.Count = nil, 0
	}
	detour.addFailure(failed)
	untilNextTry := g.getRoundTrip(stream, l.Route.Path) + l.getBackoff(l.Route.Path)
	remaining := oldest.decodeHeader().Deadline.Sub(now)
	request := g.newRouteRequest(stream, l)
	getPenalty := g.newPenalty(detour.Failures)
	maxFloor := l.Preferred.Floor + now.Sub(l.Retry.OverdueSince) + overdueSlack + acknowledgementInterval
	route, ok := routing.FindAlternate(g.registry, request, maxFloor, getPenalty)
	slow, found := routing.FindAlternate(g.registry, request, remaining, getPenalty)
	if found && slow.Floor > maxFloor && remaining < slow.Floor+2*untilNextTry {
		route, ok = slow, true
	}
	if !ok {
		route = l.Preferred
	}
	detour.limitFailures(route.Path)
	if l.Route == l.Preferred && route != l.Preferred {
		detour.TestAt = now.Add(detour.getTestInterval())
		detour.TestNumber = 0
	}
	if route != l.Route {
		l.Route, l.Retry.HighestAcknowledged = route, 0
	}
	detour.ForgetAt = now.Add(g.getRoundTrip(stream, route.Path) + maxTestInterval + failureMemory)
}

// testPreferredPath periodically repeats the oldest message of a lane on a detour over the preferred
// path. A newer ordered message would wait for its predecessors, and not be acknowledged.
func (g *Gateway) testPreferredPath(stream *outStream, l *lane) {
	detour := &l.Detour
	if l.Route == l.Preferred || detour.TestAt > g.state.Time {
		return
	}
	attempt := g.startAttempt(stream, l.Preferred.Path)
	g.retryFromBudget(stream, g.loadMessage(stream, l.Unsettled.Minimum()), attempt)
	detour.TestAt = g.state.Time.Add(detour.getTestInterval())
	detour.TestNumber = cmp.Or(detour.TestNumber, attempt.Number)
}

// confirmPreferredPath ends a detour once a test is acknowledged. The test was behind the path's
// backlog, so that has drained too. What is on a much slower detour is resent: it would otherwise
// delay its successors on ordered channels, and the detection of the lane's next failure.
func (g *Gateway) confirmPreferredPath(stream *outStream, l *lane, path ir.Path, number uint64) {
	if l.Route == l.Preferred || path != l.Preferred.Path || l.Detour.TestNumber == 0 || number < l.Detour.TestNumber {
		return
	}
	if l.Route.Floor > l.Preferred.Floor+g.getRoundTrip(stream, path) && !l.Unsettled.IsEmpty() {
		g.startResend(stream, l, path, l.Unsettled.Maximum())
	}
	l.Route = l.Preferred
	l.Detour.TestNumber = 0
	l.Detour.Count++
}
