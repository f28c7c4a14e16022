package messagecmd

import (
	"context"
	"fmt"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// maxKeyedSends bounds the unordered lines of sendInOwnTransaction that are in flight.
const maxKeyedSends = 64

// explainUnsentLine returns the error of a line with message that the batch does not pass to the SDK because of cause.
func explainUnsentLine(message *client.Message, cause error) error {
	if message.IdempotencyKey == "" {
		return cause
	}
	return addEarlierWrite(cause)
}

func addEarlierWrite(cause error) error {
	return fmt.Errorf("%w (%w)", cause, client.ErrEarlierWriteUnknown)
}

// sendInOwnTransaction sends a keyed line to a source below rules version 4. It finishes line unless it returns an
// error. Separate transactions have no order, so it waits for an ordered message.
func (b *batch) sendInOwnTransaction(ctx context.Context, source string, message client.Message, line *pendingLine) error {
	send := func() error {
		id, err := b.network.Send(ctx, source, message)
		if err == nil {
			line.digest = b.network.GetSentDigest(id)
			line.finish(id, nil)
		}
		return err
	}
	if !message.Ordered {
		b.keyedSlots <- struct{}{}
		go func() {
			if err := send(); err != nil {
				line.finish(ir.MessageID{}, err)
			}
			<-b.keyedSlots
		}()
		return nil
	}
	if last := b.lastProducerLines[source]; last != nil {
		<-last.finished // The line must not overtake earlier ones. An interruption finishes them.
	}
	if err := b.stops.checkChannel(newChannelKey(source, &message)); err != nil {
		return explainUnsentLine(&message, err)
	}
	return send()
}
