package gateway

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/gateway/seqset"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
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

// findUnsettledMessage returns the stream and the route group of an unsettled message.
func (g *Gateway) findUnsettledMessage(id ir.MessageID) (*outStream, *routeGroup, *ir.Error) {
	stream, err := g.findOutStream(id)
	if err != nil {
		return nil, nil, err
	}
	if verdict := stream.Settled.Get(id.Sequence); verdict != 0 {
		return nil, nil, ir.Errorf(ir.CodeAlreadySettled, "%s has its outcome: %s",
			g.block.Registry.FormatMessageID(id), verdict)
	}
	return stream, stream.findGroup(id.Sequence), nil
}

// findOwnMessage returns the stream and the group of an unsettled message that client may cancel or retry.
func (g *Gateway) findOwnMessage(client *registry.Client, id ir.MessageID) (*outStream, *routeGroup, *ir.Error) {
	stream, group, err := g.findUnsettledMessage(id)
	if err == nil {
		err = g.checkNotSuspended(group, id)
	}
	if err != nil {
		return nil, nil, err
	}
	sender := group.Sender
	if group.Owner == "" {
		sender = stream.LoadMessage(id.Sequence).DecodeHeader().Sender
	}
	switch {
	case client.Administrator || client.Name == sender:
	case !g.block.HasRulesV4() || client.Name != group.getCaller(stream):
		return nil, nil, ir.Errorf(ir.CodeUnauthorized,
			"only the sender of %s or an administrator may cancel or retry it", g.block.Registry.FormatMessageID(id))
	case !g.allowsCallerCancel(stream, id.Sequence):
		return nil, nil, ir.Errorf(ir.CodeUnauthorized,
			"application %q sent %s, and does not let its caller cancel or retry it; an administrator may",
			id.Application, g.block.Registry.FormatMessageID(id))
	}
	if group.IsRouteStale {
		g.refreshRoute(stream, group)
	}
	return stream, group, nil
}

// getCaller returns the client that owns the group's messages if their application sent them, and otherwise "".
func (group *routeGroup) getCaller(stream *outStream) string {
	if group.Sender != "" || group.Owner == quota.FormatApplicationOwner(stream.Stream.Application) {
		return ""
	}
	return group.Owner
}

// allowsCallerCancel reports whether the caller of an unsettled message may cancel it. No caller may cancel an
// ordered one, because that closes a channel that all callers share.
func (g *Gateway) allowsCallerCancel(stream *outStream, sequence uint64) bool {
	return g.host.Find(stream.Stream.Application).AllowsCallerCancel() &&
		stream.LoadMessage(sequence).DecodeHeader().ChannelSequence == 0
}

// cancelMessage turns the next and every later attempt of a message into a cancel attempt.
func (g *Gateway) cancelMessage(client *registry.Client, id ir.MessageID) *ir.Error {
	stream, group, err := g.findOwnMessage(client, id)
	if err == nil && stream.Cancelled.CheckedAdd(id.Sequence) && group.NoPath == nil {
		_ = g.requestAttempt(stream, group, id.Sequence, ir.Path{}) // the group's timers repeat a refused attempt
	}
	return err
}

func (g *Gateway) retryMessage(client *registry.Client, retry *ir.Retry) *ir.Error {
	stream, group, err := g.findOwnMessage(client, retry.ID)
	if err != nil {
		return err
	}
	var pinned routing.Route
	if err = group.NoPath; len(retry.Via) > 0 && !group.IsSettlement {
		request := g.newRouteRequest(stream, group)
		request.Via = retry.Via
		pinned, err = routing.Find(g.block.Registry, request)
	}
	if err != nil {
		return err
	}
	if !g.block.HasRulesV1() {
		if err := g.checkSendRate(client.Name); err != nil {
			return err
		}
		g.chargeSendRate(client.Name)
	}
	return g.requestAttempt(stream, group, retry.ID.Sequence, pinned.Path)
}

// requestAttempt queues an attempt over path, or over the group's route if path is zero.
func (g *Gateway) requestAttempt(stream *outStream, group *routeGroup, sequence uint64, path ir.Path) *ir.Error {
	if g.block.HasRulesV1() {
		return stream.MakeRequestedAttempt(group.Owner, sequence, cmp.Or(path, group.Route.Path))
	}
	if err := g.links.CheckOutboundShare(cmp.Or(path, group.Route.Path)[0], group.Owner, links.PacketOverhead); err != nil {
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
func (g *Gateway) makeRequestedAttempts(stream *outStream, group *routeGroup) {
	for len(group.Requests) > 0 && !g.block.Work.IsSpent() {
		request := group.Requests[0]
		sequence := request.Sequences.Minimum()
		if request.Sequences.Remove(sequence); request.Sequences.IsEmpty() {
			group.Requests = slices.Delete(group.Requests, 0, 1)
		}
		g.block.Work.AddWork(block.KeyWork)
		if group.Unsettled.Contains(sequence) && (group.NoPath == nil || request.Path.Len() > 0) {
			_ = stream.MakeRequestedAttempt(group.Owner, sequence, cmp.Or(request.Path, group.Route.Path)) // a refused attempt counts as lost
		}
	}
}
