package messagecmd

import (
	"context"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// maxKeyedSends bounds the unordered lines with an idempotency key that are in flight.
const maxKeyedSends = 64

// keyedSender sends the lines with an idempotency key, each of which is a transaction of its own.
type keyedSender struct {
	network   *client.Client
	semaphore chan struct{}
}

func newKeyedSender(network *client.Client) *keyedSender {
	return &keyedSender{network: network, semaphore: make(chan struct{}, maxKeyedSends)}
}

// sendMessage finishes line unless it returns an error. Separate transactions have no order, so it waits for an
// ordered message.
func (s *keyedSender) sendMessage(ctx context.Context, source string, message client.Message, line *pendingLine) error {
	send := func() error {
		id, err := s.network.Send(ctx, source, message)
		if err == nil {
			line.digest = s.network.GetSentDigest(id)
			line.finish(id, nil)
		}
		return err
	}
	if !message.Ordered {
		s.semaphore <- struct{}{}
		go func() {
			if err := send(); err != nil {
				line.finish(ir.MessageID{}, err)
			}
			<-s.semaphore
		}()
		return nil
	}
	return send()
}
