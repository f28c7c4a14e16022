package messagecmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

// maxKeyedSends bounds the unordered lines with an idempotency key that are in flight.
const maxKeyedSends = 64

type channelKey struct{ source, destination, application, channel string }

func newChannelKey(source string, message *client.Message) channelKey {
	application := cmp.Or(message.Application, client.DefaultApplication)
	return channelKey{source, message.Destination, application, message.Channel}
}

// keyedSender sends the lines with an idempotency key, each of which is a transaction of its own.
type keyedSender struct {
	network   *client.Client
	semaphore chan struct{}
	// mutex guards the fields below, which the callbacks of producers set too.
	mutex sync.Mutex
	// failedLines maps an ordered channel to the number of its first line with an error.
	failedLines map[channelKey]int
	// refusals has the error for the later lines, even without a key, of a channel that got a transient refusal.
	refusals map[channelKey]error
	// unattributedLine is the number of the first line with an error whose channel is unknown, or 0.
	unattributedLine int
}

func newKeyedSender(network *client.Client) *keyedSender {
	return &keyedSender{
		network: network, semaphore: make(chan struct{}, maxKeyedSends), failedLines: map[channelKey]int{},
		refusals: map[channelKey]error{},
	}
}

// sendMessage finishes line unless it returns an error. Separate transactions have no order, so it waits for an
// ordered message. It sends none after an error on its channel, so that a repeat of the file keeps the order.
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
	if err := s.checkChannel(newChannelKey(source, &message)); err != nil {
		return err
	}
	return send()
}

func (s *keyedSender) checkChannel(channel channelKey) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if number := s.failedLines[channel]; number > 0 {
		return fmt.Errorf("not sent, because line %d of its ordered channel has an error", number)
	}
	if number := s.unattributedLine; number > 0 {
		return fmt.Errorf("not sent, because line %d has an error and may belong to its ordered channel", number)
	}
	return nil
}

// checkRefusal returns the error of an ordered line without a key, if channel got a transient refusal.
func (s *keyedSender) checkRefusal(channel channelKey) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.refusals[channel]
}

// recordFailure stops the keyed lines of each ordered channel to which text, the line with number and err, may
// belong once it is corrected.
func (s *keyedSender) recordFailure(text []byte, number int, err error) {
	var line batchLine
	decodeErr, current := line.decode(text), s.network.Registry()
	isOfOtherClient := line.Sender != s.network.Name() && current.GetClient(line.Sender) != nil
	if decodeErr == nil && (!line.Ordered || isOfOtherClient) {
		return
	}
	if decodeErr != nil || current.GetLedgerByName(line.Source) == nil ||
		current.GetLedgerByName(line.Destination) == nil || len(line.Channel) > ir.MaxNameSize {
		s.stopChannel(nil, number, err)
		return
	}
	message := line.buildMessage()
	channel := newChannelKey(line.Source, &message)
	s.stopChannel(&channel, number, err)
}

// stopChannel records err of the line with number. channel is nil if it is unknown.
func (s *keyedSender) stopChannel(channel *channelKey, number int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if channel == nil || ir.GetCode(err) == ir.CodeUnknownApplication {
		s.unattributedLine = cmp.Or(s.unattributedLine, number)
	} else {
		s.failedLines[*channel] = cmp.Or(s.failedLines[*channel], number)
		if refusal, _ := errors.AsType[*ir.Error](err); refusal.StopsOrderedChannel() && s.refusals[*channel] == nil {
			s.refusals[*channel] = ir.Errorf(refusal.Code,
				"not sent, because line %d of its ordered channel was refused", number)
		}
	}
}
