package messagecmd

import (
	"cmp"
	"context"
	"fmt"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// maxKeyedSends bounds the unordered lines with an idempotency key that are in flight.
const maxKeyedSends = 64

type channelKey struct{ source, destination, application, channel string }

// keyedSender sends the lines with an idempotency key, each of which is a transaction of its own.
type keyedSender struct {
	network   *client.Client
	semaphore chan struct{}
	// failedLines maps an ordered channel to the number of its first line with an error.
	failedLines map[channelKey]int
}

func newKeyedSender(network *client.Client) *keyedSender {
	return &keyedSender{
		network: network, semaphore: make(chan struct{}, maxKeyedSends), failedLines: map[channelKey]int{},
	}
}

// sendMessage finishes line. Separate transactions have no order, so it waits for an ordered message. It sends none
// after an error on its channel, so that a repeat of the file keeps the order.
func (s *keyedSender) sendMessage(ctx context.Context, source string, message client.Message, line *pendingLine) {
	send := func() {
		id, err := s.network.Send(ctx, source, message)
		line.digest = s.network.GetSentDigest(id)
		line.finish(id, err)
	}
	if !message.Ordered {
		s.semaphore <- struct{}{}
		go func() {
			send()
			<-s.semaphore
		}()
		return
	}
	application := cmp.Or(message.Application, client.DefaultApplication)
	key := channelKey{source, message.Destination, application, message.Channel}
	if number := s.failedLines[key]; number > 0 {
		line.finish(ir.MessageID{}, fmt.Errorf("not sent, because line %d of its ordered channel has an error", number))
		return
	}
	if send(); line.err != nil {
		s.failedLines[key] = line.number
	}
}
