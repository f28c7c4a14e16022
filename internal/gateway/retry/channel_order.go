package retry

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

// While its quota of early messages is full, a destination drops each resend that arrives before a predecessor's. A
// channel then advances only to the first such resend per round trip. From rules version 5 on, a resend therefore leaves
// after those of all earlier messages of its channel, and does not overtake them: it takes their path, or else
// repeats them over its own.

// findInFlights returns the flight of sequence, or nil if it is 0, settled, past its deadline or without timers.
func (s *Scheduler) findInFlights(stream *Stream, sequence uint64) *flight {
	if sequence == 0 {
		return nil
	}
	s.block.Work.AddWork(block.StepWork * len(stream.Groups))
	if group := stream.FindGroup(sequence); group != nil && !group.IsSettlement {
		return group.findFlight(sequence)
	}
	return nil
}

// skipStoredPredecessors returns the last message up to predecessor on its channel that the destination has not stored.
// It passes at most maxPredecessorDepth.
func (s *Scheduler) skipStoredPredecessors(stream *Stream, predecessor uint64) uint64 {
	for depth := 0; depth < maxPredecessorDepth && s.block.HasRulesV5(); depth++ {
		if f := s.findInFlights(stream, predecessor); f == nil || f.State != stateStored {
			break
		}
		predecessor = stream.messages.LoadMessage(predecessor).DecodeHeader().Extension.Predecessor
	}
	return predecessor
}

// selectPathBehind returns the path for the resend of message, and the predecessors to repeat over it first. It is that of
// route, unless the resend would overtake an attempt of predecessor on a usable path which message may take too. That
// path must be at most a round trip slower, or the channel must wait for it anyway because a predecessor may not take route.
// That one arrives at pinnedUntil.
func (s *Scheduler) selectPathBehind(
	stream *Stream, group *Group, message *backlog.Message, predecessor uint64, route routing.Route,
) (_ ir.Path, overtaken []*backlog.Message, pinnedUntil ir.Time) {
	if group.IsSettlement || !s.block.HasRulesV5() {
		return route.Path, nil, 0
	}
	f := s.findInFlights(stream, predecessor)
	if f == nil || !s.mayOvertake(stream, f, predecessor, route) {
		return route.Path, nil, 0
	}
	earlier := routing.Route{Path: f.Attempt.Path, Floor: routing.GetFloor(s.block.Registry, f.Attempt.Path)}
	canFollow := s.getCondition(stream, earlier.Path).isUsable() && s.canArriveInTime(stream, message, earlier) &&
		routing.IsAllowed(s.block.Registry, group.NewRouteRequest(s.block, stream.id), earlier.Path)
	if canFollow && earlier.Floor <= route.Floor+s.GetRoundTrip(route.Path) {
		return earlier.Path, nil, 0
	}
	overtaken, pinnedUntil = s.listOvertakenPredecessors(stream, predecessor, route)
	if canFollow && pinnedUntil != 0 && s.block.Time.Sub(stream.getSentTime(f, predecessor)) <= s.GetRoundTrip(route.Path) {
		return earlier.Path, nil, pinnedUntil
	}
	return route.Path, overtaken, 0
}

// mayOvertake reports whether an attempt over route in this block may arrive before that of sequence, which is in f.
func (s *Scheduler) mayOvertake(stream *Stream, f *flight, sequence uint64, route routing.Route) bool {
	if f.State != stateSent || f.Attempt.Path == route.Path {
		return false
	}
	floor := routing.GetFloor(s.block.Registry, f.Attempt.Path)
	return stream.getSentTime(f, sequence).Add(floor+overdueSlackPerHop) >= s.block.Time.Add(route.Floor)
}

// listOvertakenPredecessors returns the messages up to predecessor on its channel that a resend over route may overtake,
// last first. It returns none if they exceed maxPredecessorDepth, or if one of them may not take route. That one arrives
// at pinnedUntil, which is otherwise 0.
func (s *Scheduler) listOvertakenPredecessors(
	stream *Stream, predecessor uint64, route routing.Route,
) (overtaken []*backlog.Message, pinnedUntil ir.Time) {
	for range maxPredecessorDepth {
		f := s.findInFlights(stream, predecessor)
		isStored := f != nil && f.State == stateStored && overtaken != nil // The caller has skipped the nearest ones.
		if f == nil || !isStored && !s.mayOvertake(stream, f, predecessor, route) {
			return overtaken, 0
		}
		group, message := stream.FindGroup(predecessor), stream.messages.LoadMessage(predecessor)
		if !isStored {
			if group.NeedsResolution {
				return nil, 0
			}
			if !routing.IsAllowed(s.block.Registry, group.NewRouteRequest(s.block, stream.id), route.Path) {
				return nil, stream.getSentTime(f, predecessor).Add(routing.GetFloor(s.block.Registry, f.Attempt.Path))
			}
			overtaken = append(overtaken, message)
		}
		predecessor = message.DecodeHeader().Extension.Predecessor
	}
	return nil, 0
}

// repeatPredecessors resends overtaken, a result of listOvertakenPredecessors, over path in the order of their channel. It
// reports whether the budgets allowed all of that. Their earlier attempts still arrive if path loses these.
func (s *Scheduler) repeatPredecessors(stream *Stream, overtaken []*backlog.Message, path ir.Path) bool {
	for _, message := range slices.Backward(overtaken) {
		group := stream.FindGroup(message.Sequence)
		f := group.findFlight(message.Sequence)
		if !s.hasTokens(group.Owner, f, path) || !s.resendMessage(stream, group, f, message, path) || s.block.Work.IsSpent() {
			return false
		}
	}
	return true
}
