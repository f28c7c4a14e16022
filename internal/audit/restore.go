package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/ir"
)

// A restore leaves no gap in the indices of a log, but the heights of its blocks show it. Other ledgers keep the
// effects of the lost blocks, and the restored ledger may send an attempt again with another receipt. The audit allows
// for that only if the message was saved before the restore, and the effect followed the last block that was kept.

// lostInterval bounds the times of the blocks that the restore to incarnation has lost.
type lostInterval struct {
	incarnation ir.Incarnation
	from, to    ir.Time
}

// restoreHistory is what a log shows of its ledger's restores.
type restoreHistory struct {
	intervals []lostInterval
	// incarnation is that of the last block, and servedAt the time of the last one with an event of a ledger in service.
	incarnation ir.Incarnation
	servedAt    ir.Time
	// hasReadLostBlocks is set if the log was followed across a restore.
	hasReadLostBlocks bool
}

// heldViolation is a violation unless one of ledgers has sent the attempt both in a lost block and after its restore.
type heldViolation struct {
	rule    Rule
	attempt attemptKey
	detail  string
	// ledgers are the senders of the attempt up to the ledger that received it at receivedAt.
	ledgers    []ir.LedgerID
	receivedAt ir.Time
}

// RecordRestore declares that no block that ledger lost by its restore to incarnation is later than time. Without
// it, the first block of that incarnation is the bound.
func (a *Auditor) RecordRestore(ledger ir.LedgerID, incarnation ir.Incarnation, time ir.Time) {
	a.getLog(ledger).lastRestore = lostInterval{incarnation: incarnation, to: time}
}

// trackRestores takes each block of a renumbered log, also one whose position was seen.
func (log *ledgerLog) trackRestores(block *event.Block) {
	log.startIncarnation(ir.Incarnation(block.Height/ir.IncarnationSpan), block.Time)
	// The restore itself logs Advanced, in a block of the previous incarnation.
	if slices.ContainsFunc(block.Events, func(e event.Event) bool { return e.Kind != event.Advanced && e.Kind != event.Refused }) {
		log.restores.servedAt = block.Time
	}
}

func (log *ledgerLog) startIncarnation(incarnation ir.Incarnation, time ir.Time) {
	history := &log.restores
	if incarnation <= history.incarnation {
		return
	}
	if log.lastRestore.incarnation == incarnation {
		time = log.lastRestore.to
	}
	history.incarnation = incarnation
	history.intervals = append(history.intervals, lostInterval{incarnation: incarnation, from: history.servedAt, to: time})
	log.discontinuityCount++
}

// mayBeLost reports whether an event of ledger between earliest and latest, on other ledgers' clocks, may be in a
// lost block.
func (a *Auditor) mayBeLost(ledger ir.LedgerID, earliest, latest ir.Time) bool {
	tolerance := a.config.ClockTolerance
	return slices.ContainsFunc(a.getLog(ledger).restores.intervals, func(lost lostInterval) bool {
		return earliest.Sub(lost.to) <= tolerance && lost.from.Sub(latest) <= tolerance
	})
}

// expandTime returns the time with the low bits short that is closest to the latest block.
func (a *Auditor) expandTime(short shortTime) ir.Time {
	return a.latestTime.Add(short.sub(newShortTime(a.latestTime)))
}

// getDecisionTime returns ir.Never for a message without a Decided event.
func (a *Auditor) getDecisionTime(m message) ir.Time {
	if !m.has(flagDecided) {
		return ir.Never
	}
	return a.expandTime(m.decisionTime)
}

func getSequenceIncarnation(sequence uint64) ir.Incarnation {
	return ir.Incarnation((max(sequence, 1) - 1) / ir.IncarnationSpan)
}

// isSaveLost reports whether a message without a Saved event follows the last one that a restore of its source kept.
func (a *Auditor) isSaveLost(m message) bool {
	incarnation := getSequenceIncarnation(m.id.Sequence)
	isLater := func(saved uint64) bool { return getSequenceIncarnation(saved) == incarnation && saved > m.id.Sequence }
	return incarnation < a.getLog(m.id.Source).restores.incarnation && !isLater(m.stream.lastSaved) &&
		!slices.ContainsFunc(m.stream.incarnationEnds, isLater) && a.mayBeLost(m.id.Source, 0, a.getDecisionTime(m))
}

// mayFollowLostMessage reports whether a restore of either end may have lost an event of c before the decision of id.
func (a *Auditor) mayFollowLostMessage(c *channel, id ir.MessageID) bool {
	decidedAt := a.getDecisionTime(a.getMessage(id))
	return a.mayBeLost(id.Source, c.firstSavedAt, decidedAt) || a.mayBeLost(id.Destination, c.firstSavedAt, decidedAt)
}

// holdViolation leaves violation to Finish, because the logs of its ledgers may not be read yet.
func (a *Auditor) holdViolation(violation heldViolation, format string, arguments ...any) {
	violation.detail = fmt.Sprintf(format, arguments...)
	a.heldViolations = append(a.heldViolations, violation)
}

// finishRestores reports the restores, and the held violations that they do not explain.
func (f *finisher) finishRestores() {
	for _, ledger := range f.registry.GetAllRecords().Ledgers {
		log := f.getLog(ledger.ID)
		log.startIncarnation(ir.Incarnation(log.offset/ir.IncarnationSpan), ir.Never) // It may have no later event.
		for _, lost := range log.restores.intervals {
			f.report.Restores = append(f.report.Restores, Restore{Ledger: ledger.Name, Incarnation: lost.incarnation})
		}
	}
	isRepeated := map[attemptKey]bool{}
	for _, held := range f.heldViolations {
		isRepeated[held.attempt] = isRepeated[held.attempt] || held.rule == RuleDuplicateForward
	}
	for _, held := range f.heldViolations {
		m, ledgers := f.getMessage(held.attempt.id), held.ledgers
		if held.rule == RuleBrokenChain && !isRepeated[held.attempt] {
			ledgers = ledgers[len(ledgers)-1:] // Its sender has forwarded only one version.
		}
		var savedAt ir.Time
		if m.has(flagSaved) {
			savedAt = f.expandTime(m.saveTime)
		}
		isExplained := func(ledger ir.LedgerID) bool { return f.mayBeLost(ledger, savedAt, held.receivedAt) }
		if m.has(flagSentAfterRestore) && slices.ContainsFunc(ledgers, isExplained) {
			f.isResent[m.id] = true
		} else {
			f.addViolation(held.rule, m.id, "%s", held.detail)
		}
	}
}

// isDecisionLost reports whether a restore of the destination may have lost the decision of a message.
func (f *finisher) isDecisionLost(m message) bool {
	detail := f.getDetail(m)
	return f.mayBeLost(m.id.Destination, detail.savedAt, cmp.Or(detail.settledAt, ir.Never))
}

// getArrivalTime returns the time of the first event of j after position, which has none.
func (j *journey) getArrivalTime(position int) ir.Time {
	for !j.hasPosition(position + 1) {
		position++
	}
	return j.hops[position].time
}
