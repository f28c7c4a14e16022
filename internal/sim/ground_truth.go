package sim

import (
	"bytes"
	"slices"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// messageKey identifies a message by its contents, as its application sees them. An ID alone does not: stolen keys
// or a rollback give one ID to several messages.
type messageKey struct {
	id              ir.MessageID
	sender, channel string
	deadline        ir.Time
	payload         event.Fingerprint
}

func getMessageKey(e *event.Event) messageKey {
	m := &e.Message
	return messageKey{id: e.ID, sender: m.Sender, channel: m.Channel, deadline: m.Deadline, payload: m.Payload}
}

// messageRecord is what happened to a message, in lost blocks too.
type messageRecord struct {
	messageKey
	// savedIn is nil for a forged message, and digest is then zero.
	savedIn *blockRecord
	digest  ir.Hash
	// previous is the message before this one with its channel's name. It must execute first if hasPredecessor is set.
	previous       *messageRecord
	hasPredecessor bool
	// followsLostSave is set if the last save on the channel before this one was in a lost block.
	followsLostSave bool
	// executions has the results of the application's handler, and executedIn the block of the last one.
	executions []ir.Outcome
	executedIn *blockRecord
	// calledBackIn is the block of the last outcome callback.
	calledBackIn *blockRecord
	// isDecidedTwice is set if a rollback that was not detected made the destination decide the ID again.
	isDecidedTwice bool
	// failureReporter names who last said that the message had failed.
	failureReporter string
	// isForged is set if stolen keys made the message.
	isForged bool
}

// groundTruth is the simulator's own record of all messages. Executions and callbacks come from the applications'
// handlers, so they do not depend on what a gateway reports.
type groundTruth struct {
	messages map[messageKey]*messageRecord
	// saved lists the genuine messages. lastSaved has the last one of each ID, and channelEnds that of each channel.
	saved       []*messageRecord
	lastSaved   map[ir.MessageID]*messageRecord
	channelEnds map[messageKey]*messageRecord
}

func newGroundTruth() groundTruth {
	return groundTruth{
		messages: map[messageKey]*messageRecord{}, lastSaved: map[ir.MessageID]*messageRecord{},
		channelEnds: map[messageKey]*messageRecord{},
	}
}

func (t *groundTruth) getMessage(key messageKey) *messageRecord {
	if t.messages[key] == nil {
		t.messages[key] = &messageRecord{messageKey: key}
	}
	return t.messages[key]
}

func (t *groundTruth) recordSave(block *blockRecord, e *event.Event, digest ir.Hash) {
	m := t.getMessage(getMessageKey(e))
	m.savedIn, m.digest = block, digest
	t.saved, t.lastSaved[e.ID] = append(t.saved, m), m
	if e.Message.ChannelSequence == 0 {
		return
	}
	channel := messageKey{id: ir.MessageID{Stream: e.ID.Stream}, sender: m.sender, channel: m.channel}
	previous := t.channelEnds[channel]
	m.followsLostSave = previous != nil && previous.savedIn.isLost
	for previous != nil && (previous == m || previous.savedIn.isLost) {
		previous = previous.previous
	}
	m.previous, m.hasPredecessor, t.channelEnds[channel] = previous, e.Message.ChannelSequence > 1, m
}

func (s *simulation) formatMessage(m *messageRecord) string { return s.Registry.FormatMessageID(m.id) }

func (s *simulation) recordExecution(block *blockRecord, run handlerRun) {
	m := s.truth.getMessage(run.key)
	switch {
	case m.savedIn == nil && !m.isForged:
		s.fail(CheckExecution, "%s executed, and its source never saved that message", s.formatMessage(m))
	case m.executedIn != nil && !m.isDecidedTwice:
		s.fail(CheckExecution, "%s executed twice", s.formatMessage(m))
	case m.hasPredecessor && (m.previous == nil || m.previous.executedIn == nil):
		s.fail(CheckExecution, "%s executed, and its predecessor on %q has not", s.formatMessage(m), m.channel)
	}
	if m.failureReporter != "" && !m.isDecidedTwice {
		s.fail(CheckFalseOutcome, "%s executed after %s said that it had failed", s.formatMessage(m), m.failureReporter)
	}
	if m.isDecidedTwice {
		s.rollback.affectedKeys = append(s.rollback.affectedKeys, run.writtenKeys...)
	}
	m.executions, m.executedIn = append(m.executions, run.outcome), block
}

func (s *simulation) recordCallback(block *blockRecord, run handlerRun) {
	m := s.truth.getMessage(run.key)
	if m.savedIn == nil || m.calledBackIn != nil && !m.calledBackIn.isLost {
		s.fail(CheckCallback, "%s had a second outcome callback, or one with another message", s.formatMessage(m))
	}
	m.calledBackIn = block
	if ir.GetCode(run.err) == ir.CodeRolledBack && s.rollback.isRestored(run.key.id.Source) {
		block.refusedCallbackCount++
	}
	s.checkOutcome("a callback", m, run.outcome.Verdict)
	hasResult := func(executed ir.Outcome) bool { return bytes.Equal(executed.Result, run.outcome.Result) }
	if run.outcome.Verdict.IsExecuted() && !slices.ContainsFunc(m.executions, hasResult) {
		s.fail(CheckFalseOutcome, "the callback of %s got the result %q, and its executions are %q",
			s.formatMessage(m), run.outcome.Result, m.executions)
	}
}

// checkOutcome requires a reported execution to be one of m, and a reported failure to be of a message that has not
// executed. recordExecution checks that it never does.
func (s *simulation) checkOutcome(reporter string, m *messageRecord, verdict ir.Verdict) {
	if verdict == 0 || verdict == ir.VerdictUnknown {
		return
	}
	s.count("run/checked_outcomes")
	isTrue := slices.ContainsFunc(m.executions, func(executed ir.Outcome) bool { return executed.Verdict == verdict })
	if !verdict.IsExecuted() {
		isTrue = len(m.executions) == 0 || len(m.executions) == 1 && m.isDecidedTwice
		m.failureReporter = reporter
	}
	if !isTrue {
		s.fail(CheckFalseOutcome, "%s has the verdict %s for %s, whose executions are %q",
			reporter, verdict, s.formatMessage(m), m.executions)
	}
}

// checkCallbacks requires an outcome callback of every message that its source has not lost.
func (s *simulation) checkCallbacks() {
	for _, m := range s.truth.saved {
		if !m.savedIn.isLost && (m.calledBackIn == nil || m.calledBackIn.isLost) {
			s.fail(CheckCallback, "%s has settled without an outcome callback", s.formatMessage(m))
		}
	}
}
