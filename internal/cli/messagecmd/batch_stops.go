package messagecmd

import (
	"cmp"
	"errors"
	"sync"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/ir"
)

type channelKey struct{ source, destination, application, channel string }

func newChannelKey(source string, message *client.Message) channelKey {
	application := cmp.Or(message.Application, client.DefaultApplication)
	return channelKey{source, message.Destination, application, message.Channel}
}

// channelStop is the error of the lines of a channel behind the one with lineNumber.
type channelStop struct {
	lineNumber int
	err        error
}

// channelStops keeps a batch from sending an ordered line behind one with an error. The zero value is empty.
// It is safe for concurrent use, because the callbacks of producers add stops too.
type channelStops struct {
	mutex sync.Mutex
	// first has the first stop of each channel, and unattributed that of a line whose channel is unknown.
	first        map[channelKey]channelStop
	unattributed error
}

// checkChannel returns the error of an ordered line of channel, or nil.
func (s *channelStops) checkChannel(channel channelKey) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return cmp.Or(s.first[channel].err, s.unattributed)
}

// recordFailure stops each ordered channel to which text, the line with number and err, may
// belong once it is corrected.
func (s *channelStops) recordFailure(network *client.Client, text []byte, number int, err error) {
	var line batchLine
	decodeErr, current := line.decode(text), network.Registry()
	isOfOtherClient := line.Sender != network.Name() && current.GetClient(line.Sender) != nil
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

// recordResult stops channel behind the line with number, for which a producer has reported err. It returns the error to
// print, which names the earlier line that caused it, if any.
func (s *channelStops) recordResult(channel channelKey, number int, err error) error {
	s.stopChannel(&channel, number, err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stop := s.first[channel]
	if stop.err != nil && stop.lineNumber < number && ir.GetCode(stop.err) == ir.GetCode(err) && !errors.Is(err, client.ErrUnknownFate) {
		if errors.Is(err, client.ErrEarlierWriteUnknown) {
			return addEarlierWrite(stop.err)
		}
		return stop.err
	}
	return err
}

// stopChannel records err of the line with number. channel is nil if it is unknown.
func (s *channelStops) stopChannel(channel *channelKey, number int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch code := ir.GetCode(err); {
	case channel == nil || code == ir.CodeUnknownApplication:
		s.unattributed = cmp.Or[error](s.unattributed,
			ir.Errorf(code, "not sent, because line %d has an error and may belong to its ordered channel", number))
	case s.first[*channel].err == nil || number < s.first[*channel].lineNumber:
		if s.first == nil {
			s.first = map[channelKey]channelStop{}
		}
		s.first[*channel] = channelStop{number, ir.Errorf(code, "not sent, because line %d of its ordered channel has an error", number)}
	}
}
