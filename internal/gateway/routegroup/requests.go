package routegroup

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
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

// RequestAttempt queues an attempt over path, or over the group's route if path is zero.
func (s *Scheduler) RequestAttempt(stream *GroupedStream, group *Group, sequence uint64, path ir.Path) *ir.Error {
	if s.block.HasRulesV1() {
		_, err := stream.MakeRequestedAttempt(group.Owner, sequence, cmp.Or(path, group.Route.Path))
		return err
	}
	if err := s.links.CheckOutboundShare(cmp.Or(path, group.Route.Path)[0], group.Owner,
		links.PacketOverhead); err != nil {
		return err
	}
	index := slices.IndexFunc(group.Requests, func(request *attemptRequest) bool { return request.Path == path })
	if index < 0 {
		if index = len(group.Requests); index >= maxRequestedPaths && path.Len() > 0 {
			return ir.Errorf(ir.CodeBacklogFull, "retries over %d other paths are waiting; retry later", index)
		}
		group.Requests = append(group.Requests, &attemptRequest{Path: path})
	}
	group.Requests[index].Sequences.Add(sequence)
	return nil
}

// makeRequestedAttempts serves the group's requests until the block's budget is spent.
func (s *Scheduler) makeRequestedAttempts(stream *GroupedStream, group *Group) {
	for len(group.Requests) > 0 && !s.block.Work.IsSpent() {
		request := group.Requests[0]
		sequence := request.Sequences.Minimum()
		if request.Sequences.Remove(sequence); request.Sequences.IsEmpty() {
			group.Requests = slices.Delete(group.Requests, 0, 1)
		}
		s.block.Work.AddWork(block.KeyWork)
		if group.Unsettled.Contains(sequence) && (group.NoPath == nil || request.Path.Len() > 0) {
			_, _ = stream.MakeRequestedAttempt(group.Owner, sequence, cmp.Or(request.Path, group.Route.Path)) // a refused attempt counts as lost
		}
	}
}
