package gateway

import (
	"cmp"
	"crypto/sha256"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// sendPlan is the sends of one operation or handler. They are checked and numbered, but not saved.
type sendPlan struct {
	sends           []plannedSend
	newChannelCount uint64
	bytes           uint64
}

type plannedSend struct {
	stream      *outStream
	group       *routeGroup
	header      ir.Header
	payload     []byte
	payloadHash ir.Hash
	// channel is the record of an ordered message's channel before the message.
	channel outChannel
}

// planSend refuses what the source can tell will not work, and otherwise adds send to plan.
func (g *Gateway) planSend(plan *sendPlan, sender string, send *ir.Send, payloadHash ir.Hash) (ir.MessageID, *ir.Error) {
	timeout := cmp.Or(send.Timeout, ir.DefaultTimeout)
	if err := g.checkSendLimits(plan, send, timeout); err != nil {
		return ir.MessageID{}, err
	}
	application := g.applications[send.Application]
	if err := g.checkCallbackQuota(application); err != nil {
		return ir.MessageID{}, err
	}
	stream := g.openOutStream(ir.Stream{Source: g.config.Ledger, Destination: send.Destination, Application: send.Application})
	group, err := g.openGroup(stream, send, timeout)
	if err != nil {
		return ir.MessageID{}, err
	}
	if timeout < group.Preferred.Floor {
		return ir.MessageID{}, ir.Errorf(ir.CodeDeadlineTooShort, "the timeout of %d ms is shorter than the path's floor of %d ms; raise it",
			timeout, group.Preferred.Floor)
	}
	if err := g.checkOutbound(group.Route.Path[0], ir.KindDeliver); err != nil {
		return ir.MessageID{}, err
	}
	header := ir.Header{
		ID: ir.MessageID{Stream: stream.Stream, Sequence: stream.messages.Next()}, Sender: sender, Channel: send.Channel,
		Deadline: g.state.Time.Add(timeout), Policy: send.Policy,
	}
	if version := application.state.Version; version > 1 {
		header.Extension.ApplicationVersion = version
	}
	for index := range plan.sends {
		if plan.sends[index].stream == stream {
			header.ID.Sequence++
		}
	}
	predecessorGroup := group
	var channel outChannel
	if send.Ordered {
		if predecessorGroup, err = g.planOrderedSend(plan, stream, &header, &channel); err != nil {
			return ir.MessageID{}, err
		}
	}
	if predecessorGroup != nil && predecessorGroup != group {
		group = stream.openChannelGroup(group, sender+"/"+send.Channel)
	}
	plan.sends = append(plan.sends, plannedSend{
		stream: stream, group: group, header: header, payload: send.Payload, payloadHash: payloadHash, channel: channel,
	})
	plan.bytes += uint64(len(send.Payload))
	return header.ID, nil
}

func (g *Gateway) checkSendLimits(plan *sendPlan, send *ir.Send, timeout ir.Duration) *ir.Error {
	switch rateLimit := int64(g.ledger.RateLimit); {
	case g.registry.GetLedger(send.Destination) == nil:
		return ir.Errorf(ir.CodeUnknownLedger, "ledger %d is unknown at registry revision %d", send.Destination, g.registry.Revision())
	case uint64(len(send.Payload)) > g.limits.PayloadBytes:
		return ir.Errorf(ir.CodeTooLarge, "the payload has %d bytes, the limit is %d", len(send.Payload), g.limits.PayloadBytes)
	case timeout < 0 || timeout > ir.MaxTimeout:
		return ir.Errorf(ir.CodeInvalidArgument, "the timeout of %d ms is outside 0 to %d ms (30 days)", timeout, ir.MaxTimeout)
	case len(plan.sends) >= ir.MaxOperations:
		return ir.Errorf(ir.CodeTooLarge, "one handler sends at most %d messages", ir.MaxOperations)
	case g.ledger.Paused:
		return ir.Errorf(ir.CodePaused, "%s is paused; `hopgate ledger resume` lifts that", g.ledger.Name)
	case g.state.BacklogBytes+plan.bytes+uint64(len(send.Payload)) > g.limits.BacklogBytes:
		return ir.Errorf(ir.CodeBacklogFull, "%s holds %d bytes of unsettled messages, its limit is %d; retry when they have settled",
			g.ledger.Name, g.state.BacklogBytes, g.limits.BacklogBytes)
	case rateLimit > 0 && g.state.SendBudget.refill(g.state.Time, rateLimit, rateLimit) <= 0:
		// A fan-out passes as a whole, and later sends pay for it.
		return ir.Errorf(ir.CodeRateLimited, "%s saves %d messages per second; retry later", g.ledger.Name, rateLimit)
	}
	return nil
}

// commitSends saves the planned messages and makes their first attempts.
func (g *Gateway) commitSends(plan *sendPlan) (ids []ir.MessageID) {
	for index := range plan.sends {
		g.saveMessage(&plan.sends[index])
		ids = append(ids, plan.sends[index].header.ID)
	}
	return ids
}

func (g *Gateway) saveMessage(send *plannedSend) {
	stream, group, header := send.stream, send.group, &send.header
	route := group.Route
	if header.Deadline.Sub(g.state.Time) < route.Floor { // an alternate path that is too slow cannot help
		route = group.Preferred
	}
	message := &savedMessage{
		sequence: header.ID.Sequence, header: header.Append(make([]byte, 0, 64)), payload: send.payload,
		first: inspect.AttemptStatus{Number: 1, Kind: ir.KindDeliver, Path: route.Path, Height: g.state.Height, Time: g.state.Time},
	}
	g.record = message.appendRecord(g.record[:0])
	stream.messages.Append(g.record)
	if g.ledger.RateLimit > 0 {
		g.state.SendBudget.add(-1)
	}
	g.state.BacklogBytes += message.getSize()
	g.state.Totals.Saved++
	packet := g.enqueueAttempt(stream, message, send.payloadHash, message.first)
	g.recordSent(stream, message.sequence, packet.Digest)
	if header.ChannelSequence > 0 {
		g.commitOrderedSend(send, packet.Digest)
	}
	g.emit(&event.Event{Kind: event.Saved, ID: header.ID, Attempt: describeAttempt(packet), Message: describeMessage(header, packet)})
	g.addToGroup(stream, group, message, header.Deadline)
	g.testPreferredPath(stream, group)
}

func describeMessage(header *ir.Header, packet *ir.Packet) event.Message {
	return event.Message{
		Sender: header.Sender, Channel: header.Channel, ChannelSequence: header.ChannelSequence, Deadline: header.Deadline,
		PayloadSize: uint32(len(packet.Payload)), Payload: event.NewFingerprint(packet.PayloadHash),
	}
}

// startAttempt returns a new attempt over path, which any number of the stream's messages may make once each.
func (g *Gateway) startAttempt(stream *outStream, path ir.Path) inspect.AttemptStatus {
	stream.LastAttemptNumber++
	return inspect.AttemptStatus{Number: stream.LastAttemptNumber, Path: path, Height: g.state.Height, Time: g.state.Time}
}

// getAttemptKind returns the kind of a message's next attempt over path.
func (s *outStream) getAttemptKind(sequence uint64, path ir.Path) ir.AttemptKind {
	switch {
	case path[0].IsSettlement():
		return ir.KindExpire
	case s.Cancelled.Contains(sequence):
		return ir.KindCancel
	}
	return ir.KindDeliver
}

// repeatMessage makes a later attempt of message, unless the first link's outbox is full.
func (g *Gateway) repeatMessage(stream *outStream, message *savedMessage, attempt inspect.AttemptStatus) *ir.Error {
	stream.cancelAfterFailure(message)
	attempt.Kind = stream.getAttemptKind(message.sequence, attempt.Path)
	if err := g.checkOutbound(attempt.Path[0], attempt.Kind); err != nil {
		return err
	}
	packet := g.enqueueAttempt(stream, message, sha256.Sum256(message.payload), attempt)
	g.state.Totals.Retried++
	g.emit(&event.Event{
		Kind:    event.Attempted,
		ID:      ir.MessageID{Stream: stream.Stream, Sequence: message.sequence},
		Attempt: describeAttempt(packet),
	})
	return nil
}

func (g *Gateway) enqueueAttempt(stream *outStream, message *savedMessage, payloadHash ir.Hash, attempt inspect.AttemptStatus) *ir.Packet {
	packet := ir.NewHashedPacket(g.network, message.header, message.payload, payloadHash, ir.Attempt{
		Number:  attempt.Number,
		Kind:    attempt.Kind,
		Path:    attempt.Path,
		Settled: stream.Settled.Watermark,
	})
	g.enqueuePacket(packet)
	return packet
}
