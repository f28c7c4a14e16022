package retry

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

// SelectFirstPath returns the path for the first attempt of a message with deadline that joins group.
func (s *Scheduler) SelectFirstPath(group *Group, deadline ir.Time) ir.Path {
	if deadline.Sub(s.block.Time) < group.Route.Floor { // An alternate path that is too slow cannot help.
		return group.Preferred.Path
	}
	return group.Route.Path
}

// IsOutboxReserved reports whether resends of owner wait for its share of the outbox of link. New messages would take
// that capacity first, and the saved ones would expire.
func (s *Scheduler) IsOutboxReserved(link ir.LinkID, owner string) bool {
	return slices.Contains(s.state.FullOutboxes, outboxShare{Link: link, Owner: owner})
}

// AddMessage adds a message that is being saved to group, and reports whether the caller must put its first attempt
// on its link. predecessor is as in its header.
//
// That attempt is withheld if the predecessor waits for a resend, and the message is then resent after it. It would
// otherwise be early. The destination stores such a message, at several times the cost of an execution, or drops it,
// which opens the next gap. Under a steady load, neither state would end.
//
// It is also withheld behind a lasting stop. A link is FIFO, so the messages after the outage would wait for a backlog in
// its outbox. They pass one at the source.
func (s *Scheduler) AddMessage(stream *Stream, group *Group, message *backlog.Message, deadline ir.Time, predecessor uint64) (isSent bool) {
	now, state := s.block.Time, s.getFirstState(stream, predecessor)
	if state == stateWithheld { // The resend must gain on the new messages at any load.
		s.state.Budget.Credits.addTokens(group.Owner, getResendCost(message))
		s.withheldWork += 3 * (block.MessageWork + int(message.GetSize()))
	} else if state == stateSent && s.isBehindLastingStop(stream, message.First.Path, deadline) {
		state = stateWithheld
	}
	s.state.Budget.Sends.addCost(getResendCost(message), now)
	group.Unsettled.Add(message.Sequence)
	group.Expiry.add(s.block.ScheduleAt(deadline+1), deadline.Sub(now))
	s.trackPredecessor(stream, group, message.Sequence, predecessor, state == stateSent)
	flightCount := len(group.Flights)
	group.openFlight(state, inspect.AttemptStatus{Number: 1, Path: message.First.Path}).Sequences.Add(message.Sequence)
	switch {
	case len(group.Flights) == flightCount:
	case state != stateSent:
		group.CheckAt = now
	case group.Detour != routing.Route{}: // The deadline may require the detour before the timeout.
		group.CheckAt = min(group.CheckAt, s.block.ScheduleAt(now.Add(ir.Second)))
	default:
		group.CheckAt = min(group.CheckAt, s.block.ScheduleAt(now.Add(s.getTimeout(group, message.First.Path, now))))
	}
	if group.Route != group.Preferred && s.needsEvidence(stream, group.Preferred.Path) {
		group.Probes.RoundCount = 0
		group.ProbeAt = min(group.ProbeAt, s.getProbeTime(group))
	}
	return state == stateSent
}

// isBehindLastingStop reports whether a new message with deadline waits at the source for a stopped link of path.
func (s *Scheduler) isBehindLastingStop(stream *Stream, path ir.Path, deadline ir.Time) bool {
	current, now := s.block.Registry, s.block.Time
	for index, id := range path.Links() {
		link := s.state.Links[id]
		if !link.isStopped() {
			continue
		}
		// After the stop, the message needs lead to reach the link. A stop that is shorter than that is not worth it.
		lead := s.block.Ledger.FinalityDelay
		if index > 0 {
			lead = routing.GetFloor(current, ir.NewPath(path[:index]...))
		}
		// The report may be false until an answer to a probe that followed it would have arrived.
		probedAt := now
		if record := stream.findPath(path); record != nil && record.FirstProbe.Number != 0 && record.LastProbe.Time >= link.StoppedAt {
			probedAt = max(record.FirstProbe.Time, link.StoppedAt)
		}
		confirmedAt := probedAt.Add(s.GetRoundTrip(path))
		if now >= link.StoppedAt.Add(lead) &&
			(now >= confirmedAt || deadline >= confirmedAt.Add(routing.GetFloor(current, path)+detourLead)) {
			return s.getCondition(stream, path) == conditionDown
		}
	}
	return false
}

// FindStoppedLink returns the first link of path that is reported as stopped, or 0.
func (s *Scheduler) FindStoppedLink(path ir.Path) ir.LinkID {
	for _, id := range path.Links() {
		if s.state.Links[id].isStopped() {
			return id
		}
	}
	return 0
}

// getFirstState returns the state of a new message that follows predecessor, which may be 0.
func (s *Scheduler) getFirstState(stream *Stream, predecessor uint64) flightState {
	if predecessor == 0 {
		return stateSent
	}
	group := stream.FindGroup(predecessor)
	if group == nil || group.NeedsResolution || group.IsSettlement {
		return stateSent
	}
	s.checkIfDue(stream, group)
	if len(group.Flights) == 1 && group.Flights[0].State == stateSent {
		return stateSent
	}
	switch f := group.findFlight(predecessor); {
	case f.State == stateDropped:
		return stateDropped
	case group.needsResend(f) && !f.HasPassedStop && predecessor >= f.Next:
		return stateWithheld
	}
	return stateSent
}
