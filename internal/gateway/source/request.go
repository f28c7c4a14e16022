package source

import (
	"github.com/fallowmere/hopgate/internal/gateway/routegroup"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// findUnsettledMessage returns the stream and the route group of an unsettled message.
func (s *Source) findUnsettledMessage(id ir.MessageID) (*outStream, *routegroup.Group, *ir.Error) {
	stream, err := s.findOutStream(id)
	if err != nil {
		return nil, nil, err
	}
	if verdict := stream.Settled.Get(id.Sequence); verdict != 0 {
		return nil, nil, ir.Errorf(ir.CodeAlreadySettled, "%s has its outcome: %s",
			s.block.Registry.FormatMessageID(id), verdict)
	}
	return stream, stream.FindGroup(id.Sequence), nil
}

// findOwnMessage returns the stream and the group of an unsettled message that client may cancel or retry.
func (s *Source) findOwnMessage(client *registry.Client, id ir.MessageID) (*outStream, *routegroup.Group, *ir.Error) {
	stream, group, err := s.findUnsettledMessage(id)
	if err == nil {
		err = s.checkNotSuspended(group, id)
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
	case !s.block.HasRulesV4() || client.Name != group.GetCaller(stream.Stream.Application):
		return nil, nil, ir.Errorf(ir.CodeUnauthorized,
			"only the sender of %s or an administrator may cancel or retry it", s.block.Registry.FormatMessageID(id))
	case !s.allowsCallerCancel(stream, id.Sequence):
		return nil, nil, ir.Errorf(ir.CodeUnauthorized,
			"application %q sent %s, and does not let its caller cancel or retry it; an administrator may",
			id.Application, s.block.Registry.FormatMessageID(id))
	}
	if group.IsRouteStale {
		s.retry.RefreshRoute(&stream.GroupedStream, group)
	}
	return stream, group, nil
}

// allowsCallerCancel reports whether the caller of an unsettled message may cancel it. No caller may cancel an
// ordered one, because that closes a channel that all callers share.
func (s *Source) allowsCallerCancel(stream *outStream, sequence uint64) bool {
	return s.host.Find(stream.Stream.Application).AllowsCallerCancel() &&
		stream.LoadMessage(sequence).DecodeHeader().ChannelSequence == 0
}

// CancelMessage turns the next and every later attempt of a message into a cancel attempt.
func (s *Source) CancelMessage(client *registry.Client, id ir.MessageID) *ir.Error {
	stream, group, err := s.findOwnMessage(client, id)
	if err == nil && stream.MarkCancelled(id.Sequence) && group.NoPath == nil {
		_ = s.retry.RequestAttempt(&stream.GroupedStream, group, id.Sequence, ir.Path{}) // the group's timers repeat a refused attempt
	}
	return err
}

// RetryMessage makes an attempt of an unsettled message outside its schedule, if client may.
func (s *Source) RetryMessage(client *registry.Client, retry *ir.Retry) *ir.Error {
	stream, group, err := s.findOwnMessage(client, retry.ID)
	if err != nil {
		return err
	}
	var pinned routing.Route
	if err = group.NoPath; len(retry.Via) > 0 && !group.IsSettlement {
		request := s.retry.NewRouteRequest(&stream.GroupedStream, group)
		request.Via = retry.Via
		pinned, err = routing.Find(s.block.Registry, request)
	}
	if err != nil {
		return err
	}
	if !s.block.HasRulesV1() {
		if err := s.checkSendRate(client.Name); err != nil {
			return err
		}
		s.chargeSendRate(client.Name)
	}
	return s.retry.RequestAttempt(&stream.GroupedStream, group, retry.ID.Sequence, pinned.Path)
}
