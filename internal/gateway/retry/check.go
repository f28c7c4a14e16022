package retry

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// maxCongestionDelay is how much longer a path may take while it still answers in order.
	// Resending what a congested path has only delayed would add to the congestion.
	maxCongestionDelay = 8 * ir.Second
	// detourLead is how long before the last possible time a message with a deadline takes the detour.
	detourLead = 10 * ir.Second
)

// listFlights returns a copy of Flights, for a loop that moves messages. That can leave a listed flight empty.
func (group *Group) listFlights() []*flight { return slices.Clone(group.Flights) }

// checkIfDue makes the group's route and the states of its messages current.
func (s *Scheduler) checkIfDue(stream *Stream, group *Group) {
	if s.UpdateRoute(stream, group); group.CheckAt <= s.block.Time && !stream.messages.IsSettling() {
		s.checkGroup(stream, group)
	}
}

// checkGroup applies the timeouts and the table to the group's flights, and decides which of them are resent.
func (s *Scheduler) checkGroup(stream *Stream, group *Group) {
	wake := ir.Never
	for _, f := range group.listFlights() {
		if f.State == stateHeld && s.getHeldTime(f.Attempt.Path) == ir.Never ||
			f.State == stateOverdue && s.getCondition(stream, f.Attempt.Path) == conditionWorking {
			s.moveFlight(stream, group, f, stateSent)
		}
	}
	for _, f := range group.listFlights() {
		if f.State.isInTransit() && !f.Sequences.IsEmpty() {
			wake = min(wake, s.checkTimeout(stream, group, f))
		}
	}
	s.UpdateRoute(stream, group)
	for _, f := range group.listFlights() {
		if f.State.isInTransit() && !f.Sequences.IsEmpty() {
			if s.applyPathCondition(stream, group, f); f.PinnedUntil > s.block.Time {
				wake = min(wake, f.PinnedUntil)
			}
		}
	}
	if group.Search.IsDeferred {
		wake = min(wake, group.RouteExpiresAt)
	}
	wake = min(wake, s.checkParked(stream, group))
	wake = min(wake, s.queryParked(stream, group))
	wake = min(wake, s.selectResendRoute(stream, group))
	if !slices.ContainsFunc(group.Flights, func(f *flight) bool { return f.State != stateSent || !f.isFirst() }) {
		group.OverdueSince = 0
	}
	if group.CheckAt = ir.Never; wake != ir.Never {
		group.CheckAt = s.block.ScheduleAt(max(wake, s.block.Time+1))
	}
	s.scheduleProbes(stream, group)
}

// getTimeout returns the time from an attempt of the group over path at sentAt until it is overdue. What the reports
// and the block intervals add is limited, so that the group's deadlines leave time for another attempt.
func (s *Scheduler) getTimeout(group *Group, path ir.Path, sentAt ir.Time) ir.Duration {
	timeout := s.GetRoundTrip(path)
	if group.getMinTimeout() < 4*timeout {
		timeout -= 2 * s.sumBlockIntervals(path)
	}
	links := s.summarizeLinks(path)
	reportedDelay := min(2*(links.delay+links.answerDelay), maxDelayedSilence)
	return timeout + min(s.getOutageDelay(path, sentAt)+reportedDelay, group.getMinTimeout()/4)
}

// checkTimeout handles the overdue messages of f, which is in transit. It returns when it next has work.
func (s *Scheduler) checkTimeout(stream *Stream, group *Group, f *flight) (wake ir.Time) {
	now, path := s.block.Time, f.Attempt.Path
	sentAt := stream.getSentTime(f, f.Sequences.Minimum())
	timeout := s.getTimeout(group, path, sentAt)
	if due := sentAt.Add(timeout); due > now {
		return due
	}
	record, overdueEnd := stream.openPath(path), now.Add(1-timeout)
	if sentAt < record.AnsweredThrough {
		if f.State == stateSent {
			s.failPath(stream, record, sentAt, conditionDegraded, lossHoldDown)
		}
		s.moveByTime(stream, group, f, 0, min(record.AnsweredThrough, overdueEnd), stateQueued)
		group.OverdueSince, group.Probes.RoundCount = cmp.Or(group.OverdueSince, now), 0
		return s.getNextCheck(f)
	}
	silentAt := record.AnsweredAt.Add(streamrules.GetAcknowledgementInterval(s.block.Registry, path) + OverdueSlack)
	congestionDelay := min(maxCongestionDelay, group.getMinTimeout()/8)
	if lateAt := sentAt.Add(timeout + congestionDelay); now < min(silentAt, lateAt) {
		return min(silentAt, lateAt)
	}
	group.OverdueSince, wake = cmp.Or(group.OverdueSince, now), ir.Never
	outageDelay, isAnswering := s.getOutageDelay(path, sentAt), now < silentAt
	if isAnswering {
		overdueEnd, wake = overdueEnd.Add(-congestionDelay), silentAt
	}
	switch explainedUntil := sentAt.Add(s.GetRoundTrip(path) + outageDelay + maxCongestionDelay); {
	case s.summarizeLinks(path).stoppedAt != 0: // A report explains the timeout, and its withdrawal ends that.
	case outageDelay > 0 && now < explainedUntil: // The backlog of a link that has just resumed is no fault of the path.
		return explainedUntil
	case isAnswering:
		s.failPath(stream, record, sentAt, conditionDegraded, minHoldDown)
	default:
		s.failPath(stream, record, sentAt, conditionDown, minHoldDown)
	}
	if f.State == stateSent {
		s.moveByTime(stream, group, f, 0, overdueEnd, stateOverdue)
		wake = min(wake, s.getNextCheck(f))
	}
	return wake
}

// getNextCheck returns when to check what a move has left of f: at the next timer, if anything.
func (s *Scheduler) getNextCheck(f *flight) ir.Time {
	if f.Sequences.IsEmpty() {
		return ir.Never
	}
	return s.block.Time
}

// applyPathCondition moves the messages of f, which is in transit, that need not wait for their own timeout.
func (s *Scheduler) applyPathCondition(stream *Stream, group *Group, f *flight) {
	path, route := f.Attempt.Path, group.Route
	if path != route.Path && f.PinnedUntil <= s.block.Time && group.NoPath == nil && s.getCondition(stream, route.Path) == conditionWorking {
		// An attempt that arrives after the outcome of a new one would delay its successors on an ordered channel.
		lead := routing.GetFloor(s.block.Registry, path) - route.Floor - s.GetRoundTrip(route.Path)
		s.moveByTime(stream, group, f, s.block.Time.Add(1-lead), ir.Never, stateQueued)
	}
	// Delay alone causes a resend only if it would let the messages expire, and the group's route would not.
	if f.State == stateSent && path != route.Path && group.NoPath == nil && s.summarizeLinks(path).delay > 0 &&
		s.isTooSlow(group, path) && !s.isTooSlow(group, route.Path) && s.getCondition(stream, route.Path).isUsable() {
		s.moveFlight(stream, group, f, stateQueued)
	}
	if record := stream.findPath(path); f.State != stateHeld {
		if s.getCondition(stream, path) == conditionDown {
			s.moveByTime(stream, group, f, s.getHeldTime(path), ir.Never, stateHeld)
		}
		if record != nil && record.Condition == conditionDown {
			s.moveFlight(stream, group, f, stateOverdue)
		}
	}
}

// isTooSlow reports whether the floor and the reported delay of path exceed a timeout of the group.
func (s *Scheduler) isTooSlow(group *Group, path ir.Path) bool {
	return routing.GetFloor(s.block.Registry, path)+s.summarizeLinks(path).delay > group.getMinTimeout()
}

// selectResendRoute sets ResendRoute and each HasBetterRoute. It returns when the route may next change by itself.
// Messages take the Detour once the oldest is as late as that adds, or once its deadline requires it.
func (s *Scheduler) selectResendRoute(stream *Stream, group *Group) (wake ir.Time) {
	route, wake := group.Route, ir.Never
	oldest, count := uint64(0), uint64(0)
	for _, f := range group.Flights {
		if f.State == stateHeld || f.State == stateOverdue || f.State.isQueued() {
			oldest, count = min(cmp.Or(oldest, f.Sequences.Minimum()), f.Sequences.Minimum()), count+f.Sequences.GetCardinality()
		}
	}
	if count > 0 && group.Detour != (routing.Route{}) && route != group.Detour {
		message, floor := stream.messages.LoadMessage(oldest), group.Detour.Floor
		lead := detourLead + estimateResendTime(message, count)
		if wake = message.First.Time.Add(min(floor, group.getMinTimeout()-floor-lead)); wake <= s.block.Time {
			route, wake = group.Detour, ir.Never
		}
	}
	current := s.getCondition(stream, route.Path)
	if group.NoPath != nil || current == conditionDown {
		route = routing.Route{}
	}
	hasChanged := route != group.ResendRoute
	group.ResendRoute = route
	for _, f := range group.Flights {
		if hasChanged {
			f.Next = 0
		}
		f.HasPassedStop = f.State == stateOverdue && s.summarizeLinks(f.Attempt.Path).stoppedAt != 0 &&
			s.GetRoundTrip(f.Attempt.Path) > maxWindowRoundTrip
		isBetter := (f.State == stateHeld || f.State == stateOverdue) && current < s.getCondition(stream, f.Attempt.Path)
		if isBetter && s.mayBeDelayed(stream, f, route.Path) {
			if end := s.getDelayedWaitEnd(stream, group, f); end > s.block.Time {
				isBetter, wake = false, min(wake, end, s.block.Time.Add(loadPollInterval))
			}
		}
		f.HasBetterRoute = isBetter
	}
	if slices.ContainsFunc(group.Flights, group.needsResend) {
		s.state.ResendAt = s.block.Time
	}
	return wake
}

// needsResend reports whether f, a flight of the group, has messages that wait only for the budget of resends.
func (group *Group) needsResend(f *flight) bool {
	return (f.State.isQueued() || f.HasBetterRoute) && group.ResendRoute.Path.Len() > 0 &&
		!f.Sequences.IsEmpty() && f.Sequences.Maximum() >= f.Next
}
