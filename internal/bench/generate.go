package bench

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// minSleep bounds the generator's wake-ups. The lag that it causes counts as overhead.
	minSleep = time.Millisecond
	// minUniquePayloadSize leaves enough random bytes after payloadMarker to make a payload unique.
	minUniquePayloadSize = len(payloadMarker) + 8
)

// generateLoad sends each arrival at its scheduled time and never waits for the network.
func (r *run) generateLoad(ctx context.Context) error {
	// Payloads do not depend on the seed, so that the audit can tell the sends of two runs apart.
	var key [32]byte
	cryptorand.Read(key[:])
	random := rand.NewChaCha8(key)
	for order := uint64(0); ctx.Err() == nil; order++ {
		next, err := r.workload.getNext()
		if errors.Is(err, io.EOF) {
			if r.options.Trace == nil {
				waitFor(ctx, r.options.Duration-time.Since(r.tracker.start))
			}
			break
		} else if err != nil {
			return err
		}
		payload := make([]byte, next.payloadSize)
		_, _ = random.Read(payload[copy(payload, payloadMarker):])
		if early := next.offset - time.Since(r.tracker.start); early > 0 && !waitFor(ctx, max(early, minSleep)) {
			break
		}
		r.result.SchedulingLag.recordValue(float64((time.Since(r.tracker.start) - next.offset).Microseconds()))
		if err := r.sendMessage(ctx, next, order, payload); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) sendMessage(ctx context.Context, next arrival, order uint64, payload []byte) error {
	from := r.senders[next.client]
	producer, err := from.getProducer(next.route.source, r.options)
	if err != nil {
		return err
	}
	send := &audit.Send{
		ID:          ir.MessageID{Stream: next.route.getStream()},
		Producer:    r.id,
		Order:       order,
		Sender:      from.Name(),
		Channel:     next.channel,
		Ordered:     next.ordered,
		Timeout:     ir.Duration(next.timeout.Milliseconds()),
		PayloadSize: uint32(len(payload)),
		Payload:     event.NewFingerprint(sha256.Sum256(payload)),
		Ambiguous:   len(payload) < minUniquePayloadSize,
	}
	sent := inFlight{
		scheduledAt: next.offset, floorEnd: next.offset + next.route.floor, floor: next.route.floor,
		routeIndex: next.route.index, channelNumber: next.channelNumber, loadIndex: next.loadIndex,
	}
	done := func(id ir.MessageID, err error) {
		r.tracker.queueResult(sendResult{send: send, message: sent, sequence: id.Sequence, err: err, reportedAt: time.Now()}, &r.follower.Mutex)
	}
	if next.route.stream == nil {
		r.follower.Mutex.Lock()
		next.route.stream = r.tracker.getStream(send.ID.Stream)
		r.follower.Mutex.Unlock()
	}
	r.tracker.recordSent(next.route.stream)
	message := client.Message{
		Destination: next.route.destination.Name, Channel: next.channel, Ordered: next.ordered,
		Timeout: next.timeout, Path: next.route.via, Payload: payload,
	}
	if err := producer.Send(ctx, message, done); err != nil {
		done(ir.MessageID{}, err)
	}
	return nil
}
