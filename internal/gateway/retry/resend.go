package retry

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/pacing"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// maxUnansweredResends bounds a group's resends over a path without a recent answer. A timeout cannot tell a failed path
	// from a destination that is down, and every resend to that would be a duplicate.
	maxUnansweredResends = 32
	// maxWindowRoundTrip is the longest round trip of a path whose answer is worth that wait.
	maxWindowRoundTrip = 30 * ir.Second
	// maxPredecessorDepth bounds the predecessors that a resend loads before it makes an attempt.
	maxPredecessorDepth = 64
	// flightsPerRoundTrip bounds a group's flights of resends over a slow path.
	flightsPerRoundTrip = 32
)

// outboxShare is an owner's share of the outbox of a link.
type outboxShare struct {
	Link  ir.LinkID
	Owner string
}

// resendWindow counts a group's resends over Path since StartedAt, while that has no recent answer.
type resendWindow struct {
	Path      ir.Path
	StartedAt ir.Time
	Count     int
}

// resendCandidate is a flight that needs a resend.
type resendCandidate struct {
	streamGroup
	flight *flight
	// message is the next to resend, and latestTime the last time at which that surely meets its deadline.
	message    *backlog.Message
	latestTime ir.Time
}

// resendMessages makes the resends that the budgets allow. The first owner rotates from block to block.
func (s *Scheduler) resendMessages() {
	candidates := map[string][]*resendCandidate{}
	for _, stream := range s.streams {
		for _, group := range stream.Groups {
			for _, f := range group.Flights {
				if group.needsResend(f) {
					candidate := &resendCandidate{streamGroup: streamGroup{stream, group}, flight: f}
					candidates[group.Owner] = append(candidates[group.Owner], candidate)
				}
			}
		}
	}
	for _, owned := range []balances{s.state.Budget.Credits, s.state.Budget.Earnings} {
		maps.DeleteFunc(owned, func(owner string, _ int64) bool { return candidates[owner] == nil })
	}
	s.dropIdlePaces()
	if s.state.FullOutboxes, s.state.ResendAt = nil, 0; len(candidates) == 0 {
		return
	}
	owners := slices.Sorted(maps.Keys(candidates))
	for index := range owners {
		s.resendByDeadline(candidates[collections.GetRotated(owners, index, s.block.Height)])
	}
	// A timer would give a ledger without transactions one block per finality delay, and each would be a burst.
	isPaced := s.block.Time.Sub(s.state.Budget.PacedAt) < pacing.AdjustmentInterval
	if s.state.ResendAt = s.block.ScheduleAt(s.block.Time + 1); isPaced || s.block.Work.IsSpent() {
		s.state.ResendAt = s.block.Time
	}
}

// resendByDeadline resends the messages of one owner's candidates, earliest deadline first.
func (s *Scheduler) resendByDeadline(candidates []*resendCandidate) {
	var queue []*resendCandidate
	enqueue := func(c *resendCandidate) {
		next := c.flight.Sequences.List(c.flight.Next, 1)
		if len(next) == 0 || s.isOutdated(c.group) || c.stream.messages.IsSettling() ||
			!s.hasTokens(c.group.Owner, c.flight, c.group.ResendRoute.Path) {
			return
		}
		c.message, c.latestTime = c.stream.messages.LoadMessage(next[0]), ir.Never
		if !c.group.IsSettlement {
			c.latestTime = c.message.First.Time.Add(c.group.getMinTimeout() - c.group.ResendRoute.Floor)
		}
		if c.flight.HasPassedStop && c.latestTime.Sub(s.block.Time) > detourLead {
			c.latestTime = ir.Never
		}
		index, _ := slices.BinarySearchFunc(queue, c, func(a, b *resendCandidate) int {
			return cmp.Or(cmp.Compare(b.latestTime, a.latestTime), cmp.Compare(b.message.Sequence, a.message.Sequence))
		})
		queue = slices.Insert(queue, index, c)
	}
	// Loading the candidates must leave budget for a resend, so a block that cannot load all starts at another one.
	limit := s.block.Work.GetUsed() + s.block.Work.GetUnused(block.WorkTimers)/2
	for index := 0; index < len(candidates) && (index == 0 || !s.block.Work.HasReached(limit)); index++ {
		enqueue(collections.GetRotated(candidates, index, s.block.Height))
	}
	for isFirst := true; len(queue) > 0 && (isFirst || !s.block.Work.IsSpent()); isFirst = false {
		c := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		if !c.flight.Sequences.Contains(c.message.Sequence) || s.resendNext(c) { // A successor may have resent it.
			enqueue(c)
		}
	}
}

// resendNext resends or skips the message of c, and reports whether c may continue in this block.
func (s *Scheduler) resendNext(c *resendCandidate) bool {
	route, now := s.selectTimelyRoute(c.stream, c.group, c.message, c.group.ResendRoute), s.block.Time
	if !c.group.IsSettlement && !s.canArriveInTime(c.stream, c.message, route) {
		c.flight.Next = c.message.Sequence + 1
		return true
	}
	record, roundTrip := c.stream.findPath(route.Path), s.GetRoundTrip(route.Path)
	if c.flight.State != stateHeld && c.flight.State != stateWithheld && roundTrip <= maxWindowRoundTrip &&
		c.latestTime.Sub(now) > roundTrip+OverdueSlack && !s.hasRecentAnswer(record) {
		window := &c.group.Window
		if window.Path != route.Path || now.Sub(window.StartedAt) > 2*roundTrip {
			*window = resendWindow{Path: route.Path, StartedAt: now}
		}
		if window.Count >= maxUnansweredResends {
			return false
		}
		window.Count++
	}
	return s.resendInOrder(c.stream, c.group, c.flight, c.message, route, 0)
}

// selectTimelyRoute returns route, or from rules version 5 on the group's preferred route if that is usable and only it
// meets a deadline of message.
func (s *Scheduler) selectTimelyRoute(stream *Stream, group *Group, message *backlog.Message, route routing.Route) routing.Route {
	preferred := group.Preferred
	if !s.block.HasRulesV5() || group.IsSettlement || group.NoPath != nil || group.IsRouteStale ||
		preferred.Floor >= route.Floor || !s.getCondition(stream, preferred.Path).isUsable() {
		return route
	}
	finalityDelay := s.block.Registry.GetLedger(stream.id.Destination).FinalityDelay
	for _, deadline := range []ir.Time{message.First.Time.Add(group.getMinTimeout()), message.DecodeHeader().Deadline} {
		if remaining := deadline.Sub(s.block.Time); remaining < route.Floor && remaining >= preferred.Floor-finalityDelay {
			return preferred
		}
	}
	return route
}

// canArriveInTime reports whether an attempt of message over route can precede its deadline at the destination.
func (s *Scheduler) canArriveInTime(stream *Stream, message *backlog.Message, route routing.Route) bool {
	finalityDelay := s.block.Registry.GetLedger(stream.id.Destination).FinalityDelay
	return s.block.Time.Add(route.Floor-finalityDelay) <= message.DecodeHeader().Deadline
}

// resendInOrder resends message, which is in f, after its predecessors that wait. They thus inherit its deadline, and
// its route if they have none. It reports whether the budgets allowed all of that.
func (s *Scheduler) resendInOrder(
	stream *Stream, group *Group, f *flight, message *backlog.Message, route routing.Route, depth int,
) bool {
	if !s.hasTokens(group.Owner, f, route.Path) {
		return false
	}
	predecessor := message.DecodeHeader().Extension.Predecessor
	if !group.IsSettlement {
		predecessor = s.skipStoredPredecessors(stream, predecessor)
	}
	for !group.IsSettlement {
		earlierGroup, earlierFlight, earlierRoute := s.findWaitingMessage(stream, predecessor, route)
		if earlierGroup == nil {
			break
		}
		next := predecessor
		if depth >= maxPredecessorDepth || s.block.Work.IsSpent() { // The flight's first message starts a shorter chain.
			next = earlierFlight.Sequences.List(earlierFlight.Next, 1)[0]
		}
		earlier := stream.messages.LoadMessage(next)
		earlierRoute = s.selectTimelyRoute(stream, earlierGroup, earlier, earlierRoute)
		if !s.resendInOrder(stream, earlierGroup, earlierFlight, earlier, earlierRoute, depth+1) ||
			s.block.Work.IsSpent() || !s.hasTokens(group.Owner, f, route.Path) {
			return false
		}
	}
	path, overtaken, pinnedUntil := s.selectPathBehind(stream, group, message, predecessor, route)
	isResent := s.repeatPredecessors(stream, overtaken, path) &&
		(path == route.Path && overtaken == nil || s.hasTokens(group.Owner, f, path)) &&
		s.resendMessage(stream, group, f, message, path)
	if isResent && pinnedUntil != 0 {
		sent := group.findFlight(message.Sequence)
		sent.PinnedUntil = max(sent.PinnedUntil, pinnedUntil)
		group.CheckAt = min(group.CheckAt, s.block.ScheduleAt(max(pinnedUntil, s.block.Time+1)))
	}
	return isResent
}

// findWaitingMessage returns the group, the flight and the route for the resend of sequence, if it needs one before
// that of its successor over successorRoute.
func (s *Scheduler) findWaitingMessage(
	stream *Stream, sequence uint64, successorRoute routing.Route,
) (_ *Group, _ *flight, route routing.Route) {
	if sequence == 0 {
		return nil, nil, route
	}
	s.block.Work.AddWork(block.StepWork * len(stream.Groups))
	group := stream.FindGroup(sequence)
	if group == nil || group.IsSettlement || group.NeedsResolution {
		return nil, nil, route
	}
	switch f := group.findFlight(sequence); {
	case f.State == stateSent || f.State == stateStored || f.HasPassedStop || sequence < f.Next:
	case group.needsResend(f) && !group.IsRouteStale,
		f.State == stateDropped && s.block.HasRulesV5() && group.ResendRoute.Path.Len() > 0 && !group.IsRouteStale:
		return group, f, group.ResendRoute
	case f.State.isInTransit() && s.getCondition(stream, f.Attempt.Path) <= s.getCondition(stream, successorRoute.Path):
	case routing.IsAllowed(s.block.Registry, group.NewRouteRequest(s.block, stream.id), successorRoute.Path):
		return group, f, successorRoute
	}
	return nil, nil, route
}

// resendMessage makes an attempt of message, which is in f, and reports whether the outbox took it.
func (s *Scheduler) resendMessage(stream *Stream, group *Group, f *flight, message *backlog.Message, path ir.Path) bool {
	next := s.findOpenFlight(group, path, f.Attempt.Number)
	isNew := next == nil
	if isNew {
		next = &flight{Attempt: stream.messages.StartAttempt(path), StartedAt: s.block.Time, IsOpen: true}
	}
	attempt := next.Attempt
	attempt.Height, attempt.Time = s.block.Height, s.block.Time
	sendMessage := stream.messages.RepeatMessage
	if f.State == stateWithheld {
		sendMessage = stream.messages.SendWithheldMessage
	}
	if sendMessage(group.Owner, message, attempt) != nil {
		if !s.IsOutboxReserved(path[0], group.Owner) {
			s.state.FullOutboxes = append(s.state.FullOutboxes, outboxShare{Link: path[0], Owner: group.Owner})
		}
		return false
	}
	if s.takeTokens(group.Owner, f, path, message); s.ObserveResend != nil {
		s.ObserveResend(path, len(message.Payload))
	}
	if next.Attempt = attempt; isNew {
		s.addSentFlight(group, next)
	}
	next.Sequences.Add(message.Sequence)
	group.removeFromFlight(f, message.Sequence)
	return true
}

// addSentFlight adds f, whose attempt is of this block, to group and starts its timeout.
func (s *Scheduler) addSentFlight(group *Group, f *flight) {
	group.Flights = append(group.Flights, f)
	due := s.block.Time.Add(s.getTimeout(group, f.Attempt.Path, s.block.Time))
	group.CheckAt = min(group.CheckAt, s.block.ScheduleAt(due))
}

// findOpenFlight returns the flight that a resend over path may join after an attempt with lastNumber, or nil.
func (s *Scheduler) findOpenFlight(group *Group, path ir.Path, lastNumber uint64) *flight {
	for _, f := range slices.Backward(group.Flights) {
		if f.IsOpen && f.Attempt.Path == path {
			age := s.block.Time.Sub(f.StartedAt)
			if f.Attempt.Number > lastNumber && (age == 0 || age <= s.GetRoundTrip(path)/flightsPerRoundTrip) {
				return f
			}
			f.IsOpen = false
		}
	}
	return nil
}

// closeFlights follows an attempt outside a flight, because the numbers of a message's attempts must rise.
func (group *Group) closeFlights() {
	for _, f := range group.Flights {
		f.IsOpen = false
	}
}
