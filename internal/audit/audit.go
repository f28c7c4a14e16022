// Package audit checks what clients sent and saw, and the ledgers' event logs, against Hopgate's
// five promises. It shares no logic with the gateway and does no I/O.
//
// Inputs may arrive in any interleaving, provided that each ledger's blocks arrive in order. A
// contradiction between two inputs is therefore detected when the second arrives, and a missing
// input only in Finish.
package audit

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Config configures an Auditor.
type Config struct {
	Registry *registry.Registry
	// ReloadRegistry, if set, is called when an event needs a link or a retirement that Registry lacks. It returns
	// the current registry, or nil.
	ReloadRegistry func() *registry.Registry
	// IncludesStream, if set, selects the streams to audit.
	IncludesStream func(ir.Stream) bool
	// OnViolation, if set, gets every violation. A report lists only some.
	OnViolation func(ir.MessageID, Violation)
	// ClockTolerance is how far a client's clock may be behind a ledger's block time.
	ClockTolerance ir.Duration
	// ExpectsUnreported applies Finish's Expectation to the messages without a client record too.
	ExpectsUnreported bool
}

// Auditor is a streaming checker. It is not safe for concurrent use.
//
// It keeps 20 bytes per message for the whole run, about 110 more until the message is settled,
// about 150 per attempt after the first, and one map entry per checkpoint with a challenge window.
type Auditor struct {
	config        Config
	registry      *registry.Registry
	logs          map[ir.LedgerID]*ledgerLog
	streams       map[ir.Stream]*stream
	recentStreams [streamCacheSize]*stream
	// journeys holds the attempts that are not in a message's detail.
	journeys    map[attemptKey]*journey
	paths       []pathRecord
	pathIndices map[pathKey]uint32
	// detailPool holds zeroed arrays for page.details.
	detailPool sync.Pool
	afterCut   bool
	// latestTime is that of the latest block of any ledger.
	latestTime     ir.Time
	heldViolations []heldViolation
	// failureMismatches describes, per message, a verdict of cancelled beside another failure.
	failureMismatches map[ir.MessageID]string
	// undecided and unsettled count messages that a client reported saved.
	undecided, unsettled uint64
	report               Report
}

// ledgerLog is the part of one ledger's event log that the audit has seen.
type ledgerLog struct {
	// next is the index of the next block, less the offset that a restore has added.
	next, offset uint64
	// startTime is set if the audit skipped the log's start: no skipped block is later.
	startTime ir.Time
	// gapCount counts runs of missing blocks. No missing block is later than gapEnd.
	gapCount int
	gapEnd   ir.Time
	// discontinuityCount counts the gaps and the restores.
	discontinuityCount int
	restores           restoreHistory
	// lastRestore is from RecordRestore, and has no start.
	lastRestore lostInterval
	// claimTimes has this ledger's block time of each claim that is not accepted yet, and windowStarts
	// those of the accepted ones.
	claimTimes   map[event.Claim]ir.Time
	windowStarts map[windowKey][]acceptedClaim
}

// New returns an Auditor that expects every log from index 1 on.
func New(config Config) *Auditor {
	return &Auditor{
		config: config, registry: config.Registry, logs: map[ir.LedgerID]*ledgerLog{}, streams: map[ir.Stream]*stream{},
		journeys: map[attemptKey]*journey{}, pathIndices: map[pathKey]uint32{}, failureMismatches: map[ir.MessageID]string{},
		detailPool: sync.Pool{New: func() any { return new([pageSize]detail) }},
	}
}

func (a *Auditor) getLog(ledger ir.LedgerID) *ledgerLog {
	log := a.logs[ledger]
	if log == nil {
		log = &ledgerLog{next: 1, claimTimes: map[event.Claim]ir.Time{}, windowStarts: map[windowKey][]acceptedClaim{}}
		a.logs[ledger] = log
	}
	return log
}

// StartLog declares, before the ledger's first RecordBlock, that the blocks up to index after are
// skipped on purpose and that none is later than now. Messages saved by then are ignored.
func (a *Auditor) StartLog(ledger ir.LedgerID, after uint64, now ir.Time) {
	if after > 0 {
		log := a.getLog(ledger)
		log.next, log.offset, log.startTime = after%ir.IncarnationSpan+1, after-after%ir.IncarnationSpan, now
		log.restores.incarnation = ir.Incarnation(after / ir.IncarnationSpan)
	}
}

// RecordUnread declares that the rest of the ledger's log was not read, for the given reason.
func (a *Auditor) RecordUnread(ledger ir.LedgerID, reason string) {
	log := a.getLog(ledger)
	a.recordGap(ledger, Gap{First: log.next, Reason: reason}, ir.Never)
}

// SkipLog declares that the ledger's log is not followed. Unlike RecordUnread it affects the
// verdict only if an audited message passes through the ledger.
func (a *Auditor) SkipLog(ledger ir.LedgerID) { a.getLog(ledger).gapEnd = ir.Never }

func (a *Auditor) recordGap(ledger ir.LedgerID, gap Gap, end ir.Time) {
	log := a.getLog(ledger)
	log.gapCount++
	log.discontinuityCount++
	log.gapEnd = max(log.gapEnd, end)
	gap.Ledger = a.registry.GetLedgerName(ledger)
	a.report.GapCount++
	if len(a.report.Gaps) < maxExamples || gap.Last == 0 {
		a.report.Gaps = append(a.report.Gaps, gap)
	}
}

// MarkCut is for a network that is still running, whose logs cannot all be read at one instant.
// The caller must afterwards read every log up to its current end. That includes the causes of all
// events recorded before the cut, so Finish requires causes for those only.
func (a *Auditor) MarkCut() { a.afterCut = true }

// Registry returns the newest registry that the audit has needed.
func (a *Auditor) Registry() *registry.Registry { return a.registry }

// ListAddedLedgers returns the ledgers that Config.Registry lacks and that are on the path of a recorded event.
func (a *Auditor) ListAddedLedgers() (ledgers []*registry.Ledger) {
	for _, path := range a.paths {
		for _, id := range path.ledgers {
			ledger := a.registry.GetLedger(id)
			if a.config.Registry.GetLedger(id) == nil && !slices.Contains(ledgers, ledger) {
				ledgers = append(ledgers, ledger)
			}
		}
	}
	return ledgers
}

// CountOutstanding returns how many messages that were reported saved lack a decision and a settlement.
func (a *Auditor) CountOutstanding() (undecided, unsettled uint64) { return a.undecided, a.unsettled }

// RecordBlock checks the next block of a ledger's log. It ignores a block that it has seen, treats
// a jump of the index as a gap, and keeps no reference to block.
func (a *Auditor) RecordBlock(ledger ir.LedgerID, block *event.Block) {
	log := a.getLog(ledger)
	position := block.Index % ir.IncarnationSpan
	// A restore renumbers the log, and its new blocks take the positions of lost ones, which may have been seen.
	if offset := block.Index - position; offset != log.offset {
		if log.next > 1 {
			a.recordGap(ledger, Gap{First: log.offset + log.next, Last: offset, Reason: "restored"}, block.Time)
		}
		log.offset, log.restores = offset, restoreHistory{hasReadLostBlocks: log.next > 1}
	}
	if a.latestTime = max(a.latestTime, block.Time); log.offset > 0 {
		log.trackRestores(block)
	}
	if position < log.next {
		if log.restores.hasReadLostBlocks && block.Height > log.offset {
			log.gapEnd = max(log.gapEnd, block.Time)
		}
		return
	}
	if position > log.next {
		a.recordGap(ledger, Gap{First: log.offset + log.next, Last: block.Index - 1, Reason: "pruned"}, block.Time)
	}
	log.next = position + 1
	for index := range block.Events {
		a.recordEvent(ledger, block.Time, &block.Events[index])
	}
}

func (a *Auditor) recordEvent(ledger ir.LedgerID, time ir.Time, e *event.Event) {
	if e.Kind == event.Claimed || e.Kind == event.Accepted {
		a.getLog(ledger).recordClaim(time, e)
		return
	}
	if a.config.IncludesStream != nil && !a.config.IncludesStream(e.ID.Stream) {
		return
	}
	a.report.Events++
	if e.Kind == event.Refused {
		a.report.RefusedEvidence++
		return
	}
	if e.Kind == event.Decided && ledger != e.ID.Destination || e.Kind != event.Decided && e.Kind != event.Forwarded && ledger != e.ID.Source {
		a.addViolation(RuleWrongLedger, e.ID, "ledger %s logged an event of kind %d", a.registry.GetLedgerName(ledger), e.Kind)
		return
	}
	if e.Kind == event.ChannelDeleted {
		a.recordChannelDeletion(e)
		return
	}
	if e.Kind == event.Advanced {
		a.getStream(e.ID.Stream).advancedTo = e.ID.Sequence
		return
	}
	m := a.getMessage(e.ID)
	switch e.Kind {
	case event.Saved:
		a.recordSaved(m, time, e)
	case event.Attempted:
		if !e.WasWithheld {
			a.report.Retries++
		}
		a.recordStep(m, ledger, time, e)
	case event.Forwarded:
		a.recordStep(m, ledger, time, e)
	case event.Decided:
		a.recordDecided(m, time, e)
	case event.Settled:
		a.recordSettled(m, time, e.Verdict)
	case event.OutcomeUnknown:
		m.flags |= flagUnknown
	case event.Resolved:
		m.flags |= flagResolved
	}
	if a.afterCut {
		m.flags |= flagAfterCut
	}
	a.releaseDetail(m)
}

func (a *Auditor) recordSaved(m message, time ir.Time, e *event.Event) {
	s, log := m.stream, a.getLog(e.ID.Source)
	afterGap := s.sourceGapCount != log.gapCount
	if m.has(flagSaved) {
		a.addViolation(RuleSequenceNotDense, m.id, "the source saved this sequence twice")
		return
	}
	// The backup of a restore may lack the stream, which then has no Advanced event.
	if e.ID.Sequence != max(s.lastSaved+1, s.advancedTo, log.restores.incarnation.GetOffset()+1) && !afterGap && (s.lastSaved > 0 || log.startTime == 0) {
		a.addViolation(RuleSequenceNotDense, m.id, "the source's previous sequence is %d", s.lastSaved)
	}
	if afterGap {
		s.sourceGapCount = log.gapCount
		s.firstAfterGap = e.ID.Sequence
	}
	if s.lastSaved == 0 {
		s.firstSaved = e.ID.Sequence
	}
	if getSequenceIncarnation(s.lastSaved) != getSequenceIncarnation(e.ID.Sequence) {
		s.incarnationEnds = append(s.incarnationEnds, s.lastSaved)
	}
	s.lastSaved = e.ID.Sequence
	a.report.Saved++
	content := hashContent(&e.Message, e.Message.ChannelSequence > 0, e.Message.Deadline.Sub(time))
	if m.has(flagReported) {
		a.compareSend(m, content, m.content, m.saveTime, newShortTime(time))
	}
	m.content, m.saveTime = content, newShortTime(time)
	a.getDetail(m).savedAt = time
	a.compareHeader(m, &e.Message)
	m.flags |= flagSaved
	a.recordStep(m, e.ID.Source, time, e)
	if e.Message.ChannelSequence > 0 {
		a.recordChannelSave(m, &e.Message, log)
	}
}

// isCancelledByRetirement reports whether the decision e at time answers the early expire attempt of a retirement.
func (a *Auditor) isCancelledByRetirement(time ir.Time, e *event.Event) bool {
	if e.Attempt.Kind != ir.KindExpire || time > e.Message.Deadline {
		return false
	}
	isRetiring := func() bool { return a.registry.GetPhase(e.ID.Source, e.ID.Destination) >= registry.PhaseCancelling }
	if !isRetiring() {
		a.reloadRegistry()
	}
	return isRetiring()
}

func (a *Auditor) reloadRegistry() {
	if a.config.ReloadRegistry != nil {
		a.registry = cmp.Or(a.config.ReloadRegistry(), a.registry)
	}
}

func (a *Auditor) recordDecided(m message, time ir.Time, e *event.Event) {
	if m.has(flagDecided) {
		a.addViolation(RuleDecidedTwice, m.id, "attempt %d was decided as %s after the decision %s", e.Attempt.Number, e.Verdict, m.verdict)
		return
	}
	executed := e.Verdict.IsExecuted()
	if executed {
		a.report.Executed++
	} else {
		a.report.Failed++
	}
	switch {
	case executed && e.Attempt.Kind != ir.KindDeliver:
		a.addViolation(RuleExecutedByOtherKind, m.id, "attempt %d of kind %s executed it", e.Attempt.Number, e.Attempt.Kind)
	case executed && time > e.Message.Deadline:
		a.addViolation(RuleExecutedAfterDeadline, m.id, "executed %d ms after the deadline", time.Sub(e.Message.Deadline))
	case e.Verdict == ir.VerdictExpired && time < e.Message.Deadline:
		a.addViolation(RuleExpiredBeforeDeadline, m.id, "expired %d ms before the deadline", e.Message.Deadline.Sub(time))
	case e.Verdict == ir.VerdictCancelled && e.Attempt.Kind != ir.KindCancel && !a.isCancelledByRetirement(time, e):
		a.addViolation(RuleCancelledWithoutAttempt, m.id, "attempt %d of kind %s cancelled it", e.Attempt.Number, e.Attempt.Kind)
	}
	a.compareVerdict(m, e.Verdict, partyDestination)
	if m.has(flagObserved) {
		a.checkFinality(m, RuleObservedBeforeFinal, m.id.Destination, m.decisionTime, newShortTime(time))
	}
	if m.has(flagReported) {
		a.undecided--
	}
	m.decisionTime = newShortTime(time)
	a.compareHeader(m, &e.Message)
	m.flags |= flagDecided
	a.recordStep(m, e.ID.Destination, time, e)
	if e.Message.ChannelSequence > 0 {
		a.recordChannelDecision(m, e)
	}
}

func (a *Auditor) recordSettled(m message, time ir.Time, verdict ir.Verdict) {
	if m.has(flagSettled) {
		a.addViolation(RuleSettledTwice, m.id, "the source called the outcome callback again, with %s", verdict)
		return
	}
	a.report.Settled++
	if m.has(flagHasDetail) {
		a.getDetail(m).settledAt = time
	}
	a.compareVerdict(m, verdict, partySource)
	if m.has(flagReported) {
		a.unsettled--
	}
	m.flags |= flagSettled
}

const partyDestination, partySource = "the destination", "the source"

// compareVerdict requires the destination, the source and the client to agree on the verdict.
func (a *Auditor) compareVerdict(m message, verdict ir.Verdict, party string) {
	if verdict == ir.VerdictIDConflict { // the destination's verdict is that of another message
		m.flags |= flagConflict
		return
	}
	if party != partyDestination {
		m.flags |= flagAttributed
	}
	if m.verdict == 0 {
		m.verdict = verdict
	} else if m.verdict != verdict {
		description := fmt.Sprintf("%s has the verdict %s, and an earlier record has %s", party, verdict, m.verdict)
		// `resolve --as failed` gives cancelled for any failure of the destination. Its event may be recorded later.
		switch {
		case verdict == ir.VerdictCancelled && party != partyDestination && !m.verdict.IsExecuted():
			a.failureMismatches[m.id] = description
		case m.verdict == ir.VerdictCancelled && !m.has(flagDecided) && party != partySource && !verdict.IsExecuted():
			a.failureMismatches[m.id], m.verdict = description, verdict
		default:
			a.addViolation(RuleVerdictMismatch, m.id, "%s", description)
		}
	}
}

// compareHeader requires the Saved and the Decided event to describe the same message.
func (a *Auditor) compareHeader(m message, description *event.Message) {
	detail, header := a.getDetail(m), hashHeader(description)
	if m.has(flagSaved|flagDecided) && detail.header != header {
		m.flags |= flagOtherDecided
		a.addViolation(RuleMessageAltered, m.id, "the destination's payload, sender, channel or deadline differs from the source's")
	}
	detail.header = header
}
