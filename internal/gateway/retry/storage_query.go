package retry

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/ir"
)

// A parked message has no timeout, and any notice or outcome that would end its wait can be lost. So once per round trip
// a group names all of its stored messages to the destination, which answers with those that do not wait there. That
// costs about a byte per message, and needs rules version 5 at both ends.

// ApplyAbsence queues sequence, which is in the group, if it counts as stored. In any other state it has a timer.
func (group *Group) ApplyAbsence(sequence uint64) {
	if f := group.findFlight(sequence); f != nil && f.State == stateStored {
		group.moveMessage(f, sequence, stateQueued)
	}
}

// queryParked sends the group's storage query if it is due, and returns the time of the next. It also queues the oldest
// dropped message, whose outcome shows that the destination has quota again.
func (s *Scheduler) queryParked(stream *Stream, group *Group) (wake ir.Time) {
	if !group.hasFlight(stateStored, stateDropped) || group.NoPath != nil || !streamrules.HasRulesV5(s.block, stream.id) {
		group.QueriedAt = 0
		return ir.Never
	}
	now, path, interval := s.block.Time, group.Route.Path, s.GetRoundTrip(group.Route.Path)
	if group.QueriedAt = cmp.Or(group.QueriedAt, now); group.QueriedAt.Add(interval) > now {
		return group.QueriedAt.Add(interval)
	}
	group.QueriedAt = now
	if !s.getCondition(stream, path).isUsable() {
		if path = group.Detour.Path; path.Len() == 0 { // Probes find out when a path answers again.
			return now.Add(interval)
		}
	}
	stored, length := group.collectSequences(stateStored), cmp.Or(s.block.Bounds.QueryLength, ir.MaxAcknowledged)
	for sequences := stored.List(0, length); len(sequences) > 0; {
		s.block.Work.AddWork(block.MessageWork + block.StepWork*len(sequences))
		stream.messages.SendControl(ir.EncodeStorageQuery(sequences), path)
		sequences = stored.List(sequences[len(sequences)-1]+1, length)
	}
	if dropped := group.collectSequences(stateDropped); !dropped.IsEmpty() && group.Parked.RoundAt != now {
		group.moveMessage(group.findFlight(dropped.Minimum()), dropped.Minimum(), stateQueued)
	}
	return now.Add(interval)
}

// collectSequences returns the group's messages in state.
func (group *Group) collectSequences(state flightState) *seqset.Set {
	var sequences seqset.Set
	for _, f := range group.Flights {
		if f.State == state {
			sequences.Or(&f.Sequences)
		}
	}
	return &sequences
}
