package gateway

import (
	"crypto/sha256"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/links"
	"github.com/fallowmere/hopgate/ir"
)

// startAttempt returns a new attempt over path, which any number of the stream's messages may make once each.
func (r *retrier) startAttempt(stream *outStream, path ir.Path) inspect.AttemptStatus {
	stream.LastAttemptNumber++
	return inspect.AttemptStatus{Number: stream.LastAttemptNumber, Path: path, Height: r.head.Height, Time: r.head.Time}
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

// repeatMessage makes an attempt of a stored message, unless its owner's share of the first outbox is full.
func (r *retrier) repeatMessage(
	stream *outStream, group *routeGroup, message *savedMessage, attempt inspect.AttemptStatus,
) *ir.Error {
	stream.cancelAfterFailure(message)
	attempt.Kind = stream.getAttemptKind(message.sequence, attempt.Path)
	size := links.GetPacketSize(message.header, message.payload)
	if err := r.outboxes.checkOutboundShare(attempt.Path[0], group.Owner, size); err != nil {
		return err
	}
	r.work.addWork(messageWork + int(size))
	packet := r.newPacket(stream, message, sha256.Sum256(message.payload), attempt)
	r.outboxes.enqueueOwnedPacket(packet, group.Owner)
	if attempt.Number > 1 {
		r.head.Totals.Retried++
	}
	r.emit(&event.Event{
		Kind:    event.Attempted,
		ID:      ir.MessageID{Stream: stream.Stream, Sequence: message.sequence},
		Attempt: describeAttempt(packet),
	})
	return nil
}

func (r *retrier) newPacket(
	stream *outStream, message *savedMessage, payloadHash ir.Hash, attempt inspect.AttemptStatus,
) *ir.Packet {
	return ir.NewHashedPacket(r.network, message.header, message.payload, payloadHash, ir.Attempt{
		Number:  attempt.Number,
		Kind:    attempt.Kind,
		Path:    attempt.Path,
		Settled: stream.Settled.Watermark,
	})
}
