package source

import (
	"cmp"

	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// findUnsettledMessage returns the stream and the group of an unsettled message.
func (s *Source) findUnsettledMessage(id ir.MessageID) (*outStream, group, *ir.Error) {
	stream, err := s.findOutStream(id)
	if err != nil {
		return nil, group{}, err
	}
	if verdict := stream.Settled.Get(id.Sequence); verdict != 0 {
		return nil, group{}, ir.Errorf(ir.CodeAlreadySettled, "%s has its outcome: %s",
			s.block.Registry.FormatMessageID(id), verdict)
	}
	return stream, stream.findGroup(id.Sequence), nil
}

// findOwnMessage returns the stream and the group of an unsettled message that client may cancel or retry.
func (s *Source) findOwnMessage(client *registry.Client, id ir.MessageID) (*outStream, group, *ir.Error) {
	stream, g, err := s.findUnsettledMessage(id)
	if err == nil {
		err = s.checkNotSuspended(g, id)
	}
	if err != nil {
		return nil, group{}, err
	}
	sender := g.Sender
	if g.Owner == "" {
		sender = stream.LoadMessage(id.Sequence).DecodeHeader().Sender
	}
	switch {
	case client.Administrator || client.Name == sender:
	case !s.block.HasRulesV4() || client.Name != g.GetCaller(stream.Stream.Application):
		return nil, group{}, ir.Errorf(ir.CodeUnauthorized,
			"only the sender of %s or an administrator may cancel or retry it", s.block.Registry.FormatMessageID(id))
	case !s.allowsCallerCancel(stream, id.Sequence):
		return nil, group{}, ir.Errorf(ir.CodeUnauthorized,
			"application %q sent %s, and does not let its caller cancel or retry it; an administrator may",
			id.Application, s.block.Registry.FormatMessageID(id))
	}
	s.scheduler.updateRoute(stream, g)
	return stream, g, nil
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
	if err != nil || !stream.MarkCancelled(id.Sequence) {
		return err
	}
	if group.NoPath != nil || s.scheduler.requestAttempt(stream, group, id.Sequence, ir.Path{}) != nil {
		s.scheduler.deferAttempt(group, id.Sequence)
	}
	return nil
}

// RetryMessage makes an attempt of an unsettled message outside its schedule, if client may.
func (s *Source) RetryMessage(client *registry.Client, retry *ir.Retry) *ir.Error {
	stream, group, err := s.findOwnMessage(client, retry.ID)
	if err != nil {
		return err
	}
	var pinned routing.Route
	if err = group.NoPath; len(retry.Via) > 0 && !group.IsSettlement {
		request := group.NewRouteRequest(s.block, stream.Stream)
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
	return s.scheduler.requestAttempt(stream, group, retry.ID.Sequence, pinned.Path)
}

// checkRequestedOutbox says whether the first outbox of path, or else of the route of g, has capacity for its owner.
func (s *Source) checkRequestedOutbox(g group, path ir.Path) *ir.Error {
	return s.links.CheckOutboundShare(cmp.Or(path, g.Route.Path)[0], g.Owner, links.PacketOverhead)
}
