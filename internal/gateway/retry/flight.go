package retry

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// flightState is the state of an unsettled message.
type flightState uint8

const (
	// stateSent means that the last attempt is on its way and not overdue.
	stateSent flightState = iota
	// stateHeld means that the last attempt may not have passed a link that is reported as stopped.
	// The message is resent if a path has a better condition, and returns to stateSent when the link resumes.
	stateHeld
	// stateOverdue means that the last attempt or its path has timed out, and may be only delayed.
	// The message is resent if a path has a better condition, and moves to stateQueued if a later attempt is answered.
	stateOverdue
	// stateQueued means that the message has no attempt that can still arrive in time. It is resent over any usable path.
	stateQueued
	// stateWithheld means that the first attempt was not put on its link. The message is sent like one in stateQueued.
	stateWithheld
	// stateStored means that the destination holds the message, which waits for a predecessor, its application or a budget.
	stateStored
	// stateDropped means that the destination had no quota left to store the message.
	stateDropped
)

// isInTransit reports whether the state has a timeout.
func (s flightState) isInTransit() bool { return s <= stateOverdue }

// isQueued reports whether the message needs an attempt over any usable path.
func (s flightState) isQueued() bool { return s == stateQueued || s == stateWithheld }

// isParked reports whether the message has arrived, and is resent only in the rounds of checkParked.
func (s flightState) isParked() bool { return s >= stateStored }

// flight is messages of a group that have the same state, and whose last attempts took one path. Those are either all
// first attempts, whose times are in the messages and rise with their sequences, or were made at about the same time.
// The number of flights thus does not grow with the backlog.
type flight struct {
	State flightState `json:",omitempty"`
	// Attempt has the height and time of the flight's last attempt, unless its Number is 1.
	Attempt inspect.AttemptStatus
	// StartedAt is the time of the flight's first resend. More may join it while IsOpen is set.
	StartedAt ir.Time `json:",omitempty"`
	IsOpen    bool    `json:",omitempty"`
	Sequences seqset.Set
	// HasBetterRoute is set in stateHeld and stateOverdue if ResendRoute has a better condition than the flight's path,
	// and the flight does not wait for evidence that it is more than delayed.
	HasBetterRoute bool `json:",omitempty"`
	// HasPassedStop is set in stateOverdue if a reported stop explains the timeout on a path with a long round trip. The
	// messages have probably arrived, and a whole window of acknowledgements is held. No successor waits for their resends,
	// which go last until detourLead before their deadline requires them.
	HasPassedStop bool `json:",omitempty"`
	// PinnedUntil is when a predecessor arrives that is pinned to the flight's path. Until then a faster path gains nothing.
	PinnedUntil ir.Time `json:",omitempty"`
	// Next is the lowest sequence that may still arrive over ResendRoute before its deadline.
	Next uint64 `json:",omitempty"`
}

func (f *flight) isFirst() bool { return f.Attempt.Number == 1 }

// findFlight returns the flight of sequence, or nil.
func (group *Group) findFlight(sequence uint64) *flight {
	for _, f := range group.Flights {
		if f.Sequences.Contains(sequence) {
			return f
		}
	}
	return nil
}

// hasFlight reports whether a flight of the group has one of states.
func (group *Group) hasFlight(states ...flightState) bool {
	return slices.ContainsFunc(group.Flights, func(f *flight) bool { return slices.Contains(states, f.State) })
}

// openFlight returns the flight for messages in state whose last attempt is attempt. The caller adds a sequence to it.
// Resends that have no timeout share a flight, which has the latest of their attempts.
func (group *Group) openFlight(state flightState, attempt inspect.AttemptStatus) *flight {
	for _, f := range group.Flights {
		if f.State == state && f.Attempt.Path == attempt.Path &&
			(f.Attempt.Number == attempt.Number || !state.isInTransit() && !f.isFirst() && attempt.Number > 1) {
			if attempt.Number > f.Attempt.Number {
				f.Attempt = attempt
			}
			return f
		}
	}
	f := &flight{State: state, Attempt: attempt}
	group.Flights = append(group.Flights, f)
	return f
}

// openSuccessor returns the flight for the messages of f that move to state, of which first is the lowest.
func (group *Group) openSuccessor(f *flight, state flightState, first uint64) *flight {
	successor := group.openFlight(state, f.Attempt)
	successor.StartedAt, successor.Next, f.IsOpen = f.StartedAt, min(successor.Next, first), false
	return successor
}

func (group *Group) removeFromFlight(f *flight, sequence uint64) {
	f.Sequences.Remove(sequence)
	group.dropIfEmpty(f)
}

func (group *Group) dropIfEmpty(f *flight) {
	if f.Sequences.IsEmpty() {
		group.Flights = slices.DeleteFunc(group.Flights, func(other *flight) bool { return other == f })
	}
}

// moveMessage moves sequence from f to state.
func (group *Group) moveMessage(f *flight, sequence uint64, state flightState) {
	if f.State != state {
		group.openSuccessor(f, state, sequence).Sequences.Add(sequence)
		group.removeFromFlight(f, sequence)
	}
}

// moveByTime moves the messages of f whose last attempt was at or after from and before end to state.
func (s *Scheduler) moveByTime(stream *Stream, group *Group, f *flight, from, end ir.Time, state flightState) {
	if f.State == state || f.Sequences.IsEmpty() {
		return
	}
	first, last := s.findFirstSentAt(stream, f, from), f.Sequences.Maximum()
	if first > last {
		return
	}
	moved := f.Sequences.Clone()
	s.block.Work.AddWork(block.KeyWork + int(moved.GetCardinality()/8))
	moved.RemoveRange(s.findFirstSentAt(stream, f, end), last+1)
	if moved.RemoveRange(0, first); !moved.IsEmpty() {
		group.openSuccessor(f, state, moved.Minimum()).Sequences.Or(moved)
		f.Sequences.AndNot(moved)
		group.dropIfEmpty(f)
	}
}

// moveFlight moves all messages of f to state.
func (s *Scheduler) moveFlight(stream *Stream, group *Group, f *flight, state flightState) {
	s.moveByTime(stream, group, f, 0, ir.Never, state)
}

// getSentTime returns the time of the last attempt of sequence, which is in f. It may be a little late for a resend.
func (stream *Stream) getSentTime(f *flight, sequence uint64) ir.Time {
	if f.isFirst() {
		return stream.messages.LoadMessage(sequence).First.Time
	}
	return f.Attempt.Time
}

// findFirstSentAt returns the lowest sequence of f whose last attempt was at or after time, or one above all of f.
func (s *Scheduler) findFirstSentAt(stream *Stream, f *flight, time ir.Time) uint64 {
	switch {
	case time <= 0:
		return 0
	case time > s.block.Time:
		return f.Sequences.Maximum() + 1
	}
	getSequence := func(rank uint64) uint64 {
		sequence, err := f.Sequences.Select(rank)
		persist.CheckStored(err)
		return sequence
	}
	count := f.Sequences.GetCardinality()
	rank := persist.SearchQueueFromStart(0, count, func(rank uint64) bool {
		return stream.getSentTime(f, getSequence(rank)) >= time
	})
	if rank == count {
		return f.Sequences.Maximum() + 1
	}
	return getSequence(rank)
}
