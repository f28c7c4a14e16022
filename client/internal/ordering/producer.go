package ordering

import (
	"maps"

	"github.com/fallowmere/hopgate/ir"
)

// Producer identifies, by its address, a sender that does not wait for the result of a message before it sends the next.
// It transmits its messages, and reports their results, in the order of their indexes.
//
// A ledger with fences refuses a producer's messages behind a refused one of their channel, until a transaction
// acknowledges that refusal. So after a refusal, the producer must start no transaction while another is unanswered.
type Producer struct {
	// ContinuesAfterRefusal disables the state Stopped.
	ContinuesAfterRefusal bool
}

// producerState is the part of a Channel that applies to one Producer. The numbers are indexes of messages, or 0.
type producerState struct {
	producer                                    *Producer
	lastAccepted, lastTransmitted, lastReported uint64
	// lastUnfenced is the last message that a ledger without fences may have received.
	lastUnfenced uint64
	// stop is the error of the messages from stopIndex on, or nil.
	stop      *ir.Error
	stopIndex uint64
}

func (s *producerState) stopAt(index uint64, err *ir.Error) {
	switch {
	case s.producer.ContinuesAfterRefusal:
	case s.stop == nil:
		s.stop, s.stopIndex = err, index
	default:
		s.stopIndex = min(s.stopIndex, index)
	}
}

// Message is a message that a Channel has accepted from a Producer.
type Message struct {
	channel *Channel
	state   *producerState
	index   uint64
	// predecessorIndex is that of the producer's previous message on the channel, or 0.
	predecessorIndex uint64
	acceptedAfter    Attempt
}

// Accept adds the message with index, which is above 0 and above producer's earlier ones, or returns its error.
// Each accepted message needs a call of Report.
func (c *Channel) Accept(producer *Producer, index uint64) (Message, *ir.Error) {
	state := c.producers[producer]
	if state == nil {
		if c.producers == nil {
			c.producers = map[*Producer]*producerState{}
		}
		state = &producerState{producer: producer}
		c.producers[producer] = state
	}
	switch c.GetState(producer) {
	case Gap:
		state.stopAt(index, newStopError(c.gaps[0].cause))
		c.removeIfIdle(state)
		return Message{}, c.gaps[0].err
	case Stopped:
		return Message{}, state.stop
	}
	accepted := Message{channel: c, state: state, index: index, predecessorIndex: state.lastAccepted, acceptedAfter: c.lastAttempt}
	state.lastAccepted = index
	return accepted, nil
}

// GetPredecessorIndex returns the index of the producer's previous message on the channel. It is 0 if that one is reported.
func (m Message) GetPredecessorIndex() uint64 {
	if m.predecessorIndex <= m.state.lastReported {
		return 0
	}
	return m.predecessorIndex
}

// Admit decides about m, which is in no transaction. Unless isAdmitted or err is set, m waits for a change.
func (m Message) Admit() (isAdmitted bool, err *ir.Error) {
	if m.channel.GetState(m.state.producer) == Stopped {
		return false, m.state.stop
	}
	isAdmitted, err = m.channel.AdmitWrite(m.acceptedAfter, ir.ProducerID{})
	followsUnfenced := m.state.lastReported < m.state.lastUnfenced && m.state.lastUnfenced < m.index
	return isAdmitted && !followsUnfenced, err
}

// Transmit records that m, which is admitted, is in a transaction. Unless the ledger is known to have fences, the next
// message waits for the result of m, because the ledger could refuse m and save that one.
func (m Message) Transmit(hasFences bool) {
	m.state.lastTransmitted = max(m.state.lastTransmitted, m.index)
	if !hasFences && !m.state.producer.ContinuesAfterRefusal {
		m.state.lastUnfenced = m.index
	}
}

// Fail stops the channel behind m, which had no effect because of cause.
func (m Message) Fail(cause *ir.Error) {
	if m.state.stop == nil {
		cause = newStopError(cause)
	}
	m.state.stopAt(m.index, cause)
}

func newStopError(cause *ir.Error) *ir.Error {
	return ir.Errorf(cause.Code, notSentPrefix+"an earlier message of its ordered channel has failed (%s); "+
		"call Producer.Flush, and then send the failed messages again", cause.Detail)
}

// IsFenced reports whether the ledger cannot save m, which is in a transaction, because an earlier message has failed.
func (m Message) IsFenced() bool { return m.state.stop != nil && m.state.stopIndex < m.index }

// GetStopError returns the error of the messages behind the first failed one, or nil.
func (m Message) GetStopError() *ir.Error { return m.state.stop }

// Report records that the sender gets the result of m.
func (m Message) Report() {
	m.state.lastReported = m.index
	m.channel.removeIfIdle(m.state)
}

func (c *Channel) removeIfIdle(state *producerState) {
	if state.stop == nil && state.lastReported == state.lastAccepted {
		delete(c.producers, state.producer)
	}
}

// Flush removes the stop of producer, unless it has a message after lastIndex, which its sender has not waited for.
func (c *Channel) Flush(producer *Producer, lastIndex uint64) {
	c.removeStops(func(stopped *Producer, state *producerState) bool {
		return stopped == producer && state.lastAccepted <= lastIndex
	})
}

// removeStops keeps each stop with an unreported message, whose sender cannot have handled its failure.
func (c *Channel) removeStops(isRemoved func(*Producer, *producerState) bool) {
	maps.DeleteFunc(c.producers, func(producer *Producer, state *producerState) bool {
		return state.stop != nil && state.lastReported == state.lastAccepted && isRemoved(producer, state)
	})
}
