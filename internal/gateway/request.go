package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/routegroup"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// findUnsettledMessage returns the stream and the route group of an unsettled message.
func (g *Gateway) findUnsettledMessage(id ir.MessageID) (*outStream, *routegroup.Group, *ir.Error) {
	stream, err := g.findOutStream(id)
	if err != nil {
		return nil, nil, err
	}
	if verdict := stream.Settled.Get(id.Sequence); verdict != 0 {
		return nil, nil, ir.Errorf(ir.CodeAlreadySettled, "%s has its outcome: %s",
			g.block.Registry.FormatMessageID(id), verdict)
	}
	return stream, stream.FindGroup(id.Sequence), nil
}

// findOwnMessage returns the stream and the group of an unsettled message that client may cancel or retry.
func (g *Gateway) findOwnMessage(client *registry.Client, id ir.MessageID) (*outStream, *routegroup.Group, *ir.Error) {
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
	case !g.block.HasRulesV4() || client.Name != group.GetCaller(stream.Stream.Application):
		return nil, nil, ir.Errorf(ir.CodeUnauthorized,
			"only the sender of %s or an administrator may cancel or retry it", g.block.Registry.FormatMessageID(id))
	case !g.allowsCallerCancel(stream, id.Sequence):
		return nil, nil, ir.Errorf(ir.CodeUnauthorized,
			"application %q sent %s, and does not let its caller cancel or retry it; an administrator may",
			id.Application, g.block.Registry.FormatMessageID(id))
	}
	if group.IsRouteStale {
		g.retry.RefreshRoute(&stream.GroupedStream, group)
	}
	return stream, group, nil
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
		_ = g.retry.RequestAttempt(&stream.GroupedStream, group, id.Sequence, ir.Path{}) // the group's timers repeat a refused attempt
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
		request := g.retry.NewRouteRequest(&stream.GroupedStream, group)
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
	return g.retry.RequestAttempt(&stream.GroupedStream, group, retry.ID.Sequence, pinned.Path)
}
