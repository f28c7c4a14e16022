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
func (s *Scheduler) AddMessage(stream *Stream, group *Group, message *backlog.Message, deadline ir.Time, predecessor uint64) (isSent bool) {
	now, state := s.block.Time, s.getFirstState(stream, predecessor)
	group.Unsettled.Add(message.Sequence)
	group.Expiry.add(s.block.ScheduleAt(deadline+1), deadline.Sub(now))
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
	if group.Route != group.Preferred {
		group.Probes.RoundCount = 0
		group.ProbeAt = min(group.ProbeAt, s.getProbeTime(group))
	}
	if state == stateQueued { // The resend must gain on the new messages at any load.
		s.state.Budget.addCredits(group.Owner, getResendCost(message))
		s.withheldWork += 3 * (block.MessageWork + int(message.GetSize()))
	}
	return state == stateSent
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
		return stateQueued
	}
	return stateSent
}
