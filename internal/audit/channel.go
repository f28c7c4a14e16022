package audit

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

type channelKey struct{ sender, name string }

// channelEntry is a message on an ordered channel. The zero value is no message.
type channelEntry struct{ channelSequence, sequence uint64 }

// channel is an ordered channel. The client's order must match the stream's sequences, those the
// source's channel sequences, and those the order of execution. Channel sequences start at 1 again
// only after the last message has settled as executed, or the channel was deleted.
type channel struct {
	// lastSend is the reported send with the highest order.
	lastSend struct{ producer, order, sequence uint64 }

	firstSaved, lastSaved uint64
	firstSavedAt          ir.Time
	sourceGapCount        int
	// firstSavedSequence and lastSavedSequence are stream sequences. isDeleted is set if a deletion followed.
	firstSavedSequence, lastSavedSequence uint64
	isDeleted                             bool

	firstExecuted, lastExecuted channelEntry
	destinationGapCount         int
	// failures has the stream sequences that failed by themselves since the channel last started.
	// lowestFailed is their minimum, or 0.
	failures        []uint64
	lowestFailed    uint64
	failureGapCount int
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
	mayJump := c.sourceGapCount != log.discontinuityCount || c.lastSaved == 0 && log.startTime != 0
	isRestart := sequence == 1 && (c.sourceGapCount != log.discontinuityCount || a.isChannelIdle(m.id.Stream, c))
	if sequence <= c.lastSaved && !isRestart || sequence > c.lastSaved+1 && !mayJump {
		a.addViolation(RuleSavedOutOfOrder, m.id, "it has sequence %d on channel %q, after %d", sequence, description.Channel, c.lastSaved)
	}
	if c.lastSaved == 0 {
		c.firstSaved, c.firstSavedSequence, c.firstSavedAt = sequence, m.id.Sequence, a.getDetail(m).savedAt
	}
	c.lastSaved, c.lastSavedSequence, c.isDeleted, c.sourceGapCount = sequence, m.id.Sequence, false, log.discontinuityCount
}

// isChannelIdle reports whether the source's log so far lets the channel's next message have no predecessor.
func (a *Auditor) isChannelIdle(stream ir.Stream, c *channel) bool {
	if c.lastSaved == 0 {
		return true
	}
	last := a.getMessage(ir.MessageID{Stream: stream, Sequence: c.lastSavedSequence})
	return last.has(flagSettled) && (last.verdict.IsExecuted() || c.isDeleted)
}

func (a *Auditor) recordChannelDeletion(e *event.Event) {
	a.getStream(e.ID.Stream).getChannel(e.Message.Sender, e.Message.Channel).isDeleted = true
}

func (a *Auditor) recordChannelDecision(m message, e *event.Event) {
	name, log := e.Message.Channel, a.getLog(m.id.Destination)
	c := m.stream.getChannel(e.Message.Sender, name)
	entry, last := channelEntry{channelSequence: e.Message.ChannelSequence, sequence: m.id.Sequence}, c.lastExecuted
	if !e.Verdict.IsExecuted() {
		if entry.sequence < last.sequence {
			a.addViolation(RuleExecutedAfterFailure, m.id, "it failed, but the later message %d of channel %q executed",
				last.sequence, name)
		}
		c.addFailure(entry, e.Verdict)
		c.failureGapCount = log.discontinuityCount
		return
	}
	// recordChannelSave checks that the channel may start again. A gap in the log can hide that it did.
	if entry.channelSequence == 1 || c.failureGapCount != log.discontinuityCount {
		c.forgetFailuresBefore(entry.sequence)
	}
	mayJump := entry.channelSequence == 1 || last.sequence == 0 || c.destinationGapCount != log.discontinuityCount
	if c.hasFailureBefore(entry.sequence) {
		a.addViolation(RuleExecutedAfterFailure, m.id, "it executed after message %d of channel %q failed",
			c.lowestFailed, name)
	} else if entry.sequence <= last.sequence || entry.channelSequence != last.channelSequence+1 && !mayJump {
		a.addViolation(RuleExecutedOutOfOrder, m.id, "sequence %d of channel %q executed after %d",
			entry.channelSequence, name, last.channelSequence)
	}
	if last.sequence == 0 {
		c.firstExecuted = entry
	}
	c.lastExecuted, c.destinationGapCount = entry, log.discontinuityCount
}

func (c *channel) hasFailureBefore(sequence uint64) bool {
	return c.lowestFailed != 0 && c.lowestFailed < sequence
}

func (c *channel) addFailure(entry channelEntry, verdict ir.Verdict) {
	if verdict == ir.VerdictChannelClosed {
		if c.hasFailureBefore(entry.sequence) {
			return
		}
		c.unexplainedClosure = cmp.Or(c.unexplainedClosure, entry)
	}
	c.failures = append(c.failures, entry.sequence)
	c.lowestFailed = min(cmp.Or(c.lowestFailed, entry.sequence), entry.sequence)
}

func (c *channel) forgetFailuresBefore(sequence uint64) {
	c.failures = slices.DeleteFunc(c.failures, func(failed uint64) bool { return failed < sequence })
	if c.lowestFailed = 0; len(c.failures) > 0 {
		c.lowestFailed = slices.Min(c.failures)
	}
}

// finishChannel makes the checks that depend on where the audited part of the channel begins.
func (a *Auditor) finishChannel(key ir.Stream, name string, c *channel) {
	// Every decision from covered on is in the part of the log that was read.
	covered, log := channelEntry{channelSequence: 1}, a.getLog(key.Destination)
	if missingUntil := max(log.startTime, log.gapEnd); missingUntil != 0 {
		if c.firstSaved == 0 || c.firstSavedAt <= missingUntil {
			return
		}
		covered = channelEntry{channelSequence: c.firstSaved, sequence: c.firstSavedSequence}
	}
	if first := c.firstExecuted; first.sequence > covered.sequence && first.channelSequence > covered.channelSequence &&
		!a.mayFollowLostMessage(c, ir.MessageID{Stream: key, Sequence: first.sequence}) {
		a.addViolation(RuleExecutedOutOfOrder, ir.MessageID{Stream: key, Sequence: first.sequence},
			"sequence %d of channel %q executed before %d", first.channelSequence, name, covered.channelSequence)
	}
	closure := c.unexplainedClosure
	isStartCovered := covered.channelSequence == 1 && closure.sequence >= covered.sequence
	followsExecution := c.firstExecuted.sequence != 0 && closure.sequence > c.firstExecuted.sequence
	if closure.sequence != 0 && (isStartCovered || followsExecution) &&
		!a.mayFollowLostMessage(c, ir.MessageID{Stream: key, Sequence: closure.sequence}) {
		a.addViolation(RuleClosedWithoutFailure, ir.MessageID{Stream: key, Sequence: closure.sequence},
			"no message before sequence %d of channel %q had failed", closure.channelSequence, name)
	}
}
