package audit

import (
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

type channelKey struct{ sender, name string }

// channelEntry is a message on an ordered channel. The zero value is no message.
type channelEntry struct{ channelSequence, sequence uint64 }

// channel is an ordered channel. The client's order must match the stream's sequences, those the
// source's channel sequences, and those the order of execution.
type channel struct {
	// lastSend is the reported send with the highest order.
	lastSend struct{ producer, order, sequence uint64 }

	firstSaved, lastSaved uint64
	firstSavedAt          ir.Time
	sourceGapCount        int

	firstExecuted       channelEntry
	lastExecuted        uint64
	destinationGapCount int
	// lowestFailed is the lowest failed channel sequence, or 0.
	lowestFailed uint64
	// unexplainedClosure failed as channel_closed while no failure before it had been seen.
	unexplainedClosure channelEntry
}

func (s *stream) getChannel(sender, name string) *channel {
	key := channelKey{sender: sender, name: name}
	c := s.channels[key]
	if c == nil {
		c = &channel{}
		s.channels[key] = c
	}
	return c
}

func (a *Auditor) recordChannelSend(m message, send *Send) {
	last := &m.stream.getChannel(send.Sender, send.Channel).lastSend
	sameProducer := last.sequence != 0 && last.producer == send.Producer
	if sameProducer && (send.Order > last.order) != (m.id.Sequence > last.sequence) {
		a.addViolation(RuleSavedOutOfOrder, m.id, "on channel %q it is send %d, and sequence %d is send %d", send.Channel, send.Order, last.sequence, last.order)
	}
	if !sameProducer || send.Order > last.order {
		last.producer = send.Producer
		last.order = send.Order
		last.sequence = m.id.Sequence
	}
}

func (a *Auditor) recordChannelSave(m message, description *event.Message, log *ledgerLog) {
	c := m.stream.getChannel(description.Sender, description.Channel)
	sequence := description.ChannelSequence
	mayJump := c.sourceGapCount != log.gapCount || c.lastSaved == 0 && log.startTime != 0
	if sequence <= c.lastSaved || sequence > c.lastSaved+1 && !mayJump {
		a.addViolation(RuleSavedOutOfOrder, m.id, "it has sequence %d on channel %q, after %d", sequence, description.Channel, c.lastSaved)
	}
	if c.lastSaved == 0 {
		c.firstSaved, c.firstSavedAt = sequence, a.getDetail(m).savedAt
	}
	c.lastSaved, c.sourceGapCount = sequence, log.gapCount
}

func (a *Auditor) recordChannelDecision(m message, e *event.Event) {
	c := m.stream.getChannel(e.Message.Sender, e.Message.Channel)
	sequence := e.Message.ChannelSequence
	afterFailure := c.lowestFailed != 0 && c.lowestFailed < sequence
	if !e.Verdict.IsExecuted() {
		if e.Verdict == ir.VerdictChannelClosed && !afterFailure && c.unexplainedClosure.sequence == 0 {
			c.unexplainedClosure = channelEntry{channelSequence: sequence, sequence: m.id.Sequence}
		}
		if !afterFailure {
			c.lowestFailed = sequence
		}
		return
	}
	log := a.getLog(m.id.Destination)
	mayJump := c.lastExecuted == 0 || c.destinationGapCount != log.gapCount
	if afterFailure {
		a.addViolation(RuleExecutedAfterFailure, m.id, "sequence %d of channel %q executed after %d failed", sequence, e.Message.Channel, c.lowestFailed)
	} else if sequence <= c.lastExecuted || sequence > c.lastExecuted+1 && !mayJump {
		a.addViolation(RuleExecutedOutOfOrder, m.id, "sequence %d of channel %q executed after %d", sequence, e.Message.Channel, c.lastExecuted)
	}
	if c.lastExecuted == 0 {
		c.firstExecuted = channelEntry{channelSequence: sequence, sequence: m.id.Sequence}
	}
	c.lastExecuted = sequence
	c.destinationGapCount = log.gapCount
}

// finishChannel makes the checks that depend on where the audited part of the channel begins.
func (a *Auditor) finishChannel(key ir.Stream, name string, c *channel) {
	// Every decision from channel sequence coveredFrom on is in the part of the log that was read.
	coveredFrom, log := uint64(1), a.getLog(key.Destination)
	if missingUntil := max(log.startTime, log.gapEnd); missingUntil != 0 {
		if c.firstSaved == 0 || c.firstSavedAt <= missingUntil {
			return
		}
		coveredFrom = c.firstSaved
	}
	if first := c.firstExecuted; first.channelSequence > coveredFrom {
		a.addViolation(RuleExecutedOutOfOrder, ir.MessageID{Stream: key, Sequence: first.sequence}, "sequence %d of channel %q executed before %d", first.channelSequence, name, coveredFrom)
	}
	if closure := c.unexplainedClosure; closure.sequence != 0 && (coveredFrom == 1 || c.lastExecuted != 0) {
		a.addViolation(RuleClosedWithoutFailure, ir.MessageID{Stream: key, Sequence: closure.sequence}, "no message before sequence %d of channel %q had failed", closure.channelSequence, name)
	}
}
