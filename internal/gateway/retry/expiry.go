package retry

import (
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// maxSweepLength bounds the messages of one group that one block examines for expiry.
const maxSweepLength = 1024

// expiryState finds a group's messages that are past their deadline without an index by deadline.
// A group's timeouts differ by less than a factor of two, so a sweep from the oldest message ends early.
type expiryState struct {
	// At is no later than the first deadline's timer, or ir.Never.
	At ir.Time
	// MinTimeout is the shortest timeout since the group was last empty.
	MinTimeout ir.Duration
	// A sweep that spans blocks resumes at sequence Next. Earliest is the first deadline that it passed over.
	Next     uint64 `json:",omitempty"`
	Earliest ir.Time
}

func newExpiryState() expiryState {
	return expiryState{At: ir.Never, MinTimeout: ir.MaxTimeout, Earliest: ir.Never}
}

// add includes messages with at least timeout, of which none expires before at.
func (e *expiryState) add(at ir.Time, timeout ir.Duration) {
	e.At, e.MinTimeout = min(e.At, at), min(e.MinTimeout, timeout)
}

// sweepExpired queues the expired messages in their owner's settlement group, whose attempts are expire attempts.
// The destination answers with the outcome that it has, or decides that they expired.
func (s *Scheduler) sweepExpired(stream *Stream, group *Group) {
	now, expiry := s.block.Time, &group.Expiry
	sequences := group.Unsettled.List(expiry.Next, maxSweepLength)
	isComplete := len(sequences) < maxSweepLength
	for _, sequence := range sequences {
		if s.block.Work.IsSpent() {
			return
		}
		message := stream.messages.LoadMessage(sequence)
		if bound := message.First.Time.Add(expiry.MinTimeout); bound >= now {
			expiry.Earliest, isComplete = min(expiry.Earliest, bound), true
			break
		}
		if deadline := message.DecodeHeader().Deadline; deadline >= now {
			expiry.Earliest = min(expiry.Earliest, deadline)
		} else {
			s.queueSettlement(stream, group, sequence, group.findFlight(sequence).Attempt)
			if group.Remove(sequence); len(group.Flights) == 0 {
				return
			}
		}
		expiry.Next = sequence + 1
	}
	if isComplete {
		expiry.At = s.block.ScheduleAt(min(expiry.Earliest, now.Add(expiry.MinTimeout)) + 1)
		expiry.Next, expiry.Earliest = 0, ir.Never
	}
}

// queueSettlement adds sequence, which is leaving origin after the attempt last, to its owner's settlement group.
func (s *Scheduler) queueSettlement(stream *Stream, origin *Group, sequence uint64, last inspect.AttemptStatus) {
	group := s.openOwnerGroup(stream, &origin.Key, true)
	group.Unsettled.Add(sequence)
	group.openFlight(stateQueued, last).Sequences.Add(sequence)
	group.closeFlights()
	group.CheckAt = s.block.Time
}
