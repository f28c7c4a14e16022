package audit

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// Expectation is how far messages must have come by the end of the audit. Where there are client
// records it applies to the messages that they report saved, and otherwise or with Config.ExpectsUnreported to all.
type Expectation uint8

// Expectations.
const (
	// ExpectNothing counts messages in flight as pending.
	ExpectNothing Expectation = iota
	// ExpectDecided requires a decision by the destination.
	ExpectDecided
	// ExpectSettled also requires the source to have learned it.
	ExpectSettled
)

// finisher makes the checks for missing inputs.
type finisher struct {
	*Auditor
	expectation Expectation
	// incomplete lists, per message, the journeys in Auditor.journeys that lack an event.
	incomplete map[ir.MessageID][]uint64
	// isResent has the messages with a held violation that a restore explains.
	isResent map[ir.MessageID]bool
	// unverifiable is set while the current message lacks an event that may be in a gap or a lost block.
	unverifiable bool
}

// Finish checks for missing events and returns the report. The Auditor must not be used afterwards.
func (a *Auditor) Finish(expectation Expectation) *Report {
	f := &finisher{Auditor: a, expectation: expectation, incomplete: map[ir.MessageID][]uint64{}, isResent: map[ir.MessageID]bool{}}
	f.finishRestores()
	for key, j := range a.journeys {
		if j.positions&(j.positions+1) != 0 {
			f.incomplete[key.id] = append(f.incomplete[key.id], key.number)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(a.streams), ir.Stream.Compare) {
		f.finishStream(key, a.streams[key])
	}
	report := a.report
	return &report
}

// visitMessages calls visit for each message of the stream that has a record, in sequence order.
func (s *stream) visitMessages(key ir.Stream, visit func(message)) {
	for _, pageIndex := range slices.Sorted(maps.Keys(s.pages)) {
		p := s.pages[pageIndex]
		for offset := range uint64(pageSize) {
			id := ir.MessageID{Stream: key, Sequence: pageIndex*pageSize + offset}
			visit(message{summary: &p.summaries[offset], id: id, stream: s, page: p})
		}
	}
}

func (f *finisher) finishStream(key ir.Stream, s *stream) {
	hasReports := false
	s.visitMessages(key, func(m message) {
		if m.flags != 0 || len(f.incomplete[m.id]) > 0 {
			hasReports = hasReports || m.has(flagReported)
			f.finishMessage(m)
		}
	})
	if hasReports || len(s.refused) > 0 || len(s.unknown) > 0 {
		f.checkUnreported(key, s)
	}
	compareKeys := func(a, b channelKey) int { return cmp.Or(cmp.Compare(a.sender, b.sender), cmp.Compare(a.name, b.name)) }
	for _, channelKey := range slices.SortedFunc(maps.Keys(s.channels), compareKeys) {
		f.finishChannel(key, channelKey.name, s.channels[channelKey])
	}
}

func (f *finisher) finishMessage(m message) {
	if description, isMismatch := f.failureMismatches[m.id]; isMismatch && !m.has(flagResolved) {
		f.addViolation(RuleVerdictMismatch, m.id, "%s", description)
	}
	if f.isEarlier(m) {
		f.report.Earlier++
		return
	}
	f.unverifiable = m.has(flagClaimUnread) || f.isResent[m.id]
	if !m.has(flagSaved) {
		f.finishUnsaved(m)
	} else {
		f.finishBinding(m)
		if m.has(flagHasDetail) {
			f.finishOutcome(m, f.getDetail(m).savedAt)
			f.finishJourney(m, 1, &f.getDetail(m).first)
		}
		for _, number := range slices.Sorted(slices.Values(f.incomplete[m.id])) {
			f.finishJourney(m, number, f.journeys[attemptKey{id: m.id, number: number}])
		}
	}
	if f.unverifiable {
		f.report.Unverifiable++
	}
}

// finishBinding requires the verdict of the source and of the client to be about the saved message.
func (f *finisher) finishBinding(m message) {
	switch {
	case m.has(flagResolved):
	case m.has(flagOtherDecided) && m.has(flagAttributed):
		f.addViolation(RuleOutcomeOfOtherMessage, m.id,
			"the source or a client has the verdict %s, and the destination decided another message", m.verdict)
	case m.has(flagConflict) && m.has(flagDecided) && !m.has(flagOtherDecided):
		f.addViolation(RuleFalseConflict, m.id,
			"the source or a client has id_conflict, and the destination decided this message as %s", m.verdict)
	case m.has(flagUnknown) && !m.has(flagSettled):
		f.addViolation(RuleOutcomeUnknown, m.id, "the source cannot learn its outcome; it waits for `hopgate resolve`")
	}
}

// isEarlier reports whether the message was saved in the skipped start of its source's log.
func (f *finisher) isEarlier(m message) bool {
	return !m.has(flagSaved|flagReported) && f.getLog(m.id.Source).startTime != 0 && (m.stream.firstSaved == 0 || m.id.Sequence < m.stream.firstSaved)
}

func (f *finisher) finishUnsaved(m message) {
	switch {
	case m.stream.sourceGapCount != f.getLog(m.id.Source).gapCount || m.id.Sequence < m.stream.firstAfterGap:
		f.unverifiable = true
	case f.isSaveLost(m):
		f.addViolation(RuleLostInRestore, m.id, "the restore of %s has lost its send", f.registry.GetLedgerName(m.id.Source))
	case m.has(flagReported):
		f.addViolation(RuleReportedNotSaved, m.id, "a client was told that it is saved, and the source's log has no Saved event")
	case m.has(flagAfterCut):
		f.report.Pending++
	default:
		f.addViolation(RuleUnknownAttempt, m.id, "it has events or an outcome, and the source never saved it")
	}
}

// mayBeMissing reports whether an event of ledger that is not before since may be in a part of the
// log that was not read. Unless that is the skipped start, the message becomes unverifiable.
func (f *finisher) mayBeMissing(ledger ir.LedgerID, since ir.Time) bool {
	log := f.getLog(ledger)
	if log.gapEnd != 0 && log.gapEnd >= since {
		f.unverifiable = true
		return true
	}
	return log.startTime != 0 && log.startTime >= since
}

func (f *finisher) finishOutcome(m message, savedAt ir.Time) {
	expectation := f.expectation
	if f.report.ClientSends > 0 && !m.has(flagReported) && !f.config.ExpectsUnreported {
		expectation = ExpectNothing
	}
	switch {
	case m.has(flagUnknown) && (m.has(flagResolved) || !m.has(flagSettled)):
		// finishBinding has judged it, and a restored destination has no event of it.
	case m.has(flagDecided):
		if f.mayBeMissing(m.id.Source, savedAt) {
			return
		}
		if expectation == ExpectSettled {
			f.addViolation(RuleNotSettled, m.id, "the destination decided %s, and the source has not learned it", m.verdict)
		} else {
			f.report.Unacknowledged++
		}
	case f.mayBeMissing(m.id.Destination, savedAt):
	case m.has(flagSettled|flagObserved) && !m.has(flagAfterCut) && f.isDecisionLost(m):
		f.addViolation(RuleLostInRestore, m.id, "the restore of %s has lost its decision, %s", f.registry.GetLedgerName(m.id.Destination), m.verdict)
	case m.has(flagSettled|flagObserved) && !m.has(flagAfterCut):
		f.addViolation(RuleOutcomeWithoutDecision, m.id, "the source or a client has the verdict %s, and the destination's log has no Decided event", m.verdict)
	case expectation != ExpectNothing:
		f.addViolation(RuleNoOutcome, m.id, "it is saved and has no outcome at the end of the audit")
	default:
		f.report.Pending++
	}
}

// finishJourney requires an event at every position before the last one that has an event.
func (f *finisher) finishJourney(m message, number uint64, j *journey) {
	since := j.startedAt
	if !j.hasPosition(0) {
		since = 0
	}
	for position := range bits.Len8(j.positions) {
		ledger := f.paths[j.pathIndex].ledgers[position]
		switch {
		case j.hasPosition(position) || m.has(flagAfterCut):
		case f.mayBeLost(ledger, max(since, f.expandTime(m.saveTime)), j.getArrivalTime(position)):
			f.unverifiable = true
		case position == 0:
			// The Saved event was read, so the attempt cannot be in the skipped start of the log.
			if f.getLog(ledger).gapCount > 0 {
				f.unverifiable = true
			} else {
				f.addViolation(RuleUnknownAttempt, m.id, "the source never made attempt %d", number)
			}
		case !f.mayBeMissing(ledger, since):
			f.addViolation(RuleHopMissing, m.id, "attempt %d got past %s, whose log has no Forwarded event", number, f.registry.GetLedgerName(ledger))
		}
	}
}

// checkUnreported looks for saved messages that no client was told of and whose content is that of
// a refused send, or of a send that is accounted for by another message.
func (f *finisher) checkUnreported(key ir.Stream, s *stream) {
	unreported := map[event.Fingerprint]ir.MessageID{}
	s.visitMessages(key, func(m message) {
		if !m.has(flagSaved) || m.has(flagReported) {
			return
		}
		switch count, isUnknown := s.unknown[m.content]; {
		case count > 0:
			s.unknown[m.content]--
		case s.refused[m.content] > 0:
			f.addViolation(RuleRefusedYetSaved, m.id, "its client was told that the send was refused")
		case isUnknown:
			f.addViolation(RuleSavedTwice, m.id, "an unanswered send was saved more than once")
		default:
			unreported[m.content] = m.id
		}
	})
	if len(unreported) == 0 {
		return
	}
	s.visitMessages(key, func(m message) {
		if id, ok := unreported[m.content]; ok && m.has(flagUnique) {
			f.addViolation(RuleSavedTwice, id, "the same send was reported saved as sequence %d", m.id.Sequence)
		}
	})
}
