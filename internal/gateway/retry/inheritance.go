package retry

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/gateway/backlog"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/ir"
)

// An ordered message cannot execute before its predecessors, so its deadline is theirs too. Each choice of when and
// where to resend reads deadlines only through getMinTimeout. It therefore suffices that the timeout of a message's
// group ends by the deadlines of its successors. A message for which it does not moves to the urgent group of its key,
// whose timeout is lowered. The messages of other channels keep theirs. This applies from rules version 5 on.

// inheritanceState is a group's part in that.
type inheritanceState struct {
	// MinTimeout is the shortest timeout that a message of the group has inherited, or 0.
	MinTimeout ir.Duration `json:",omitempty"`
	// HasOuterPredecessors is set once a message of the group has an unsettled predecessor in another.
	HasOuterPredecessors bool `json:",omitempty"`
	// Successors has the messages whose predecessors have not inherited their deadline yet.
	Successors seqset.Set `json:",omitzero"`
	// Next, unless 0, is the next message to inherit Deadline.
	Next     uint64  `json:",omitempty"`
	Deadline ir.Time `json:",omitempty"`
}

// IsZero lets the JSON option omitzero omit the state of a group that takes no part.
func (i *inheritanceState) IsZero() bool {
	return !i.HasOuterPredecessors && !i.isPending() && i.MinTimeout == 0
}

func (i *inheritanceState) isPending() bool { return i.Next != 0 || !i.Successors.IsEmpty() }

// getMinTimeout returns a time from the first attempt of each of the group's messages that ends by its deadline and by
// those of its successors.
func (group *Group) getMinTimeout() ir.Duration {
	return min(group.Expiry.MinTimeout, cmp.Or(group.Inheritance.MinTimeout, ir.MaxTimeout))
}

// trackPredecessor follows the addition of sequence to group. A channel within one group needs nothing, because the
// timeout of that group includes the new message's, unless that message isSent and passes withheld ones.
func (s *Scheduler) trackPredecessor(stream *Stream, group *Group, sequence, predecessor uint64, isSent bool) {
	if predecessor == 0 || !s.block.HasRulesV5() {
		return
	}
	inheritance := &group.Inheritance
	if !inheritance.HasOuterPredecessors && !group.Unsettled.Contains(predecessor) {
		inheritance.HasOuterPredecessors = stream.FindGroup(predecessor) != nil
	}
	if inheritance.HasOuterPredecessors || isSent && group.hasFlight(stateWithheld) {
		inheritance.Successors.Add(sequence)
	}
}

// propagateDeadlines gives the deadlines of the group's Successors to their predecessors, until the budget is spent.
func (s *Scheduler) propagateDeadlines(stream *Stream, group *Group) {
	for inheritance := &group.Inheritance; inheritance.isPending() && !s.block.Work.IsSpent(); {
		if next, deadline := inheritance.Next, inheritance.Deadline; next != 0 {
			inheritance.Next, inheritance.Deadline = 0, 0
			if next = s.inheritDeadline(stream, next, deadline); next != 0 {
				inheritance.Next, inheritance.Deadline = next, deadline
			}
			continue
		}
		sequence := inheritance.Successors.Minimum()
		inheritance.Successors.Remove(sequence)
		// One that has left the group is settled, has expired, or has inherited an earlier deadline with its predecessors.
		if s.block.Work.AddWork(block.StepWork); group.Unsettled.Contains(sequence) {
			header := stream.messages.LoadMessage(sequence).DecodeHeader()
			inheritance.Next, inheritance.Deadline = header.Extension.Predecessor, header.Deadline
		}
	}
}

// inheritDeadline applies the deadline of a successor to sequence. It returns the predecessor that needs it too, or 0.
func (s *Scheduler) inheritDeadline(stream *Stream, sequence uint64, deadline ir.Time) (predecessor uint64) {
	s.block.Work.AddWork(block.StepWork * len(stream.Groups))
	group := stream.FindGroup(sequence)
	if group == nil || group.IsSettlement || group.NeedsResolution || deadline < s.block.Time {
		return 0
	}
	message := stream.messages.LoadMessage(sequence)
	header := message.DecodeHeader()
	if header.Deadline <= deadline { // Its predecessors inherit that one.
		return 0
	}
	if timeout := max(deadline.Sub(message.First.Time), 1); timeout < group.getMinTimeout() {
		if !group.IsUrgent {
			group = s.moveToUrgentGroup(stream, group, message, header.Deadline)
		}
		group.Inheritance.MinTimeout, group.CheckAt = min(timeout, group.getMinTimeout()), s.block.Time
	}
	// Whether a message waits behind a stop is the one choice that is made only once, when it is saved.
	if f, path := group.findFlight(sequence), message.First.Path; f.State == stateWithheld && path == group.Route.Path &&
		s.getCondition(stream, path) == conditionDown && !s.isBehindLastingStop(stream, path, deadline) {
		s.resendMessage(stream, group, f, message, path)
	}
	return header.Extension.Predecessor
}

// moveToUrgentGroup moves message, whose own deadline is deadline, out of origin with its state, and returns its group.
func (s *Scheduler) moveToUrgentGroup(stream *Stream, origin *Group, message *backlog.Message, deadline ir.Time) *Group {
	group, sequence := s.openUrgentGroup(stream, origin), message.Sequence
	group.Unsettled.Add(sequence)
	group.Expiry.add(s.block.ScheduleAt(deadline+1), deadline.Sub(message.First.Time))
	group.Expiry.Next = min(group.Expiry.Next, sequence)
	f := origin.findFlight(sequence)
	group.openSuccessor(f, f.State, sequence).Sequences.Add(sequence)
	group.closeFlights()
	if origin.Deferred.Contains(sequence) {
		group.Deferred.Add(sequence)
	}
	for _, request := range origin.Requests {
		if request.Sequences.Contains(sequence) {
			group.openRequest(request.Path).Sequences.Add(sequence)
		}
	}
	if origin.Parked.Sample == sequence {
		origin.Parked.Sample = 0
	}
	origin.Inheritance.HasOuterPredecessors = true
	origin.Remove(sequence)
	s.UpdateRoute(stream, group)
	return group
}

// openUrgentGroup returns the urgent group with the key of origin. It counts against no limit, because each key has one.
func (s *Scheduler) openUrgentGroup(stream *Stream, origin *Group) *Group {
	for _, group := range stream.Groups {
		if group.IsUrgent && group.IsEqual(&origin.Key) {
			return group
		}
	}
	group := newGroup(origin.Key)
	group.IsUrgent = true
	s.addGroup(stream, group, 0)
	return group
}
