package retry

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// maxRequestedPaths bounds the pinned paths for which a group has requests.
const maxRequestedPaths = 8

// attemptRequest is the messages of a group that a client has asked to cancel or retry over one path,
// and that have not made that attempt yet. Repeated requests for a message thus cause one attempt.
type attemptRequest struct {
	// Path is zero for the group's route.
	Path      ir.Path
	Sequences seqset.Set
}

// RequestAttempt queues an attempt of sequence over path, or over the group's route if path is zero.
func (group *Group) RequestAttempt(sequence uint64, path ir.Path) *ir.Error {
	if count := len(group.Requests); count >= maxRequestedPaths && path.Len() > 0 && group.findRequest(path) == nil {
		return ir.Errorf(ir.CodeBacklogFull, "retries over %d other paths are waiting; retry later", count)
	}
	group.openRequest(path).Sequences.Add(sequence)
	return nil
}

// DeferAttempt replaces a requested attempt of sequence that cannot be made now. It queues a parked message. Any other
// has a timeout or is queued already.
func (s *Scheduler) DeferAttempt(group *Group, sequence uint64) {
	if f := group.findFlight(sequence); f.State.isParked() {
		group.moveMessage(f, sequence, stateQueued)
		group.CheckAt = s.block.Time
	}
}

func (group *Group) findRequest(path ir.Path) *attemptRequest {
	if index := slices.IndexFunc(group.Requests, func(r *attemptRequest) bool { return r.Path == path }); index >= 0 {
		return group.Requests[index]
	}
	return nil
}

func (group *Group) openRequest(path ir.Path) *attemptRequest {
	if group.findRequest(path) == nil {
		group.Requests = append(group.Requests, &attemptRequest{Path: path})
	}
	return group.findRequest(path)
}

// makeRequestedAttempts serves the group's requests until the block's budget is spent. A message in transit keeps its
// timeout. A parked one has none, and its request may be a cancellation, so it gets that of the new attempt.
func (s *Scheduler) makeRequestedAttempts(stream *Stream, group *Group) {
	for len(group.Requests) > 0 && !s.block.Work.IsSpent() {
		request := group.Requests[0]
		sequence := request.Sequences.Minimum()
		if request.Sequences.Remove(sequence); request.Sequences.IsEmpty() {
			group.Requests = slices.Delete(group.Requests, 0, 1)
		}
		s.block.Work.AddWork(block.KeyWork)
		f := group.findFlight(sequence)
		if f == nil {
			continue
		}
		if group.NoPath != nil && request.Path.Len() == 0 {
			s.DeferAttempt(group, sequence)
			continue
		}
		group.closeFlights()
		attempt, _ := stream.messages.MakeRequestedAttempt(group.Owner, sequence, cmp.Or(request.Path, group.Route.Path)) // a refused attempt counts as lost
		if f.State.isParked() {
			s.trackRequestedAttempt(group, f, sequence, attempt)
		}
	}
}

// trackRequestedAttempt moves sequence from f to the flight of the block's requested attempts over the path of attempt.
func (s *Scheduler) trackRequestedAttempt(group *Group, f *flight, sequence uint64, attempt inspect.AttemptStatus) {
	last := group.Flights[len(group.Flights)-1]
	if last.State != stateSent || last.Attempt.Path != attempt.Path || last.StartedAt != s.block.Time {
		last = &flight{Attempt: attempt, StartedAt: s.block.Time}
		s.addSentFlight(group, last)
	}
	last.Attempt = attempt
	last.Sequences.Add(sequence)
	group.removeFromFlight(f, sequence)
}
