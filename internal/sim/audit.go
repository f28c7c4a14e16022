package sim

import (
	"slices"

	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// auditInput is one record for the audit. stream is zero for a block.
type auditInput struct {
	stream ir.Stream
	record func(*audit.Auditor)
}

// auditLog keeps the audit's inputs until it is known which streams an incident has affected.
type auditLog struct {
	inputs []auditInput
	// The audit takes an ID for one message and a log for permanent. So only the ground truth judges forgedStreams,
	// which have a forged packet, and affectedIDs, which have an event in a lost block or an unknown outcome.
	forgedStreams []ir.Stream
	affectedIDs   map[ir.MessageID]bool
	// affectedStreams lists the streams of both, for the operator's remedies.
	affectedStreams []ir.Stream
}

func (a *auditLog) addInput(stream ir.Stream, record func(*audit.Auditor)) {
	a.inputs = append(a.inputs, auditInput{stream: stream, record: record})
}

// addBlock numbers the blocks anew, so that those after a rollback follow the lost ones.
func (a *auditLog) addBlock(l *ledgerState, block *blockRecord) {
	l.auditedBlockCount++
	events := block.events
	events.Index = l.auditedBlockCount
	a.addInput(ir.Stream{}, func(auditor *audit.Auditor) {
		audited := events
		if block.isLost {
			audited.Events = slices.DeleteFunc(slices.Clone(events.Events), l.isSupersededFailure)
		}
		auditor.RecordBlock(l.id, &audited)
	})
}

// isSupersededFailure reports whether e, of a lost block, fails a message that l has executed since, as checkRepeat
// allowed. The audit keeps only the first decision of an ID, and must order the channel's later messages after that execution.
func (l *ledgerState) isSupersededFailure(e event.Event) bool {
	last := l.decisions[e.ID]
	return e.Kind == event.Decided && !e.Verdict.IsExecuted() &&
		last.verdict.IsExecuted() && !last.block.isLost && last.message.isDecidedTwice
}

func (a *auditLog) isAffected(stream ir.Stream) bool {
	return slices.Contains(a.affectedStreams, stream)
}

func (a *auditLog) markAffected(stream ir.Stream) {
	if !a.isAffected(stream) {
		a.affectedStreams = append(a.affectedStreams, stream)
	}
}

func (a *auditLog) isForged(stream ir.Stream) bool { return slices.Contains(a.forgedStreams, stream) }

func (a *auditLog) markForged(stream ir.Stream) {
	if a.markAffected(stream); !a.isForged(stream) {
		a.forgedStreams = append(a.forgedStreams, stream)
	}
}

func (a *auditLog) markAffectedID(id ir.MessageID) {
	if a.markAffected(id.Stream); a.affectedIDs == nil {
		a.affectedIDs = map[ir.MessageID]bool{}
	}
	a.affectedIDs[id] = true
}

func (a *auditLog) isExempt(id ir.MessageID) bool { return a.affectedIDs[id] || a.isForged(id.Stream) }

// hasExemptPredecessor reports whether an exempt message may have closed the ordered channel of m.
func (a *auditLog) hasExemptPredecessor(m *messageRecord) bool {
	return m != nil && m.hasPredecessor && m.previous != nil &&
		(a.isExempt(m.previous.id) || a.hasExemptPredecessor(m.previous))
}

// sharesExemptChannel reports whether the rolled-back ledger saved m on the channel of an exempt message, before
// its restore.
func (s *simulation) sharesExemptChannel(m *messageRecord) bool {
	return s.rollback.hasHappened(s.getLedger(m.id.Source)) &&
		slices.ContainsFunc(s.truth.saved, func(other *messageRecord) bool {
			return other.id.Stream == m.id.Stream && other.channel == m.channel && s.audit.isExempt(other.id) &&
				m.id.Sequence < ir.IncarnationSpan
		})
}

func (s *simulation) checkViolation(id ir.MessageID, violation audit.Violation) {
	isReordered := violation.Rule == audit.RuleSavedOutOfOrder || violation.Rule == audit.RuleExecutedOutOfOrder
	// A retirement loses no block, so the logs of the messages that it leaves unknown must pass.
	if m := s.truth.lastSaved[id]; s.audit.isExempt(id) && s.retirementKind == "" ||
		isReordered && s.sharesExemptChannel(m) ||
		violation.Rule == audit.RuleSavedOutOfOrder && m.followsLostSave && !m.hasPredecessor ||
		violation.Rule == audit.RuleClosedWithoutFailure && s.audit.hasExemptPredecessor(m) {
		s.count("exempt/audit_" + violation.Name)
		return
	}
	s.fail(Check(violation.Name), "%s %s: %s", violation.Promise, violation.ID, violation.Detail)
}

// runAudit audits the whole run so far.
func (s *simulation) runAudit() {
	auditor := audit.New(audit.Config{
		Registry: s.Registry, ReloadRegistry: func() *registry.Registry { return s.operator.registry },
		ClockTolerance: clockTolerance + s.plan.maxClockSkew,
		IncludesStream: func(stream ir.Stream) bool { return !s.audit.isForged(stream) },
		OnViolation:    s.checkViolation,
	})
	for _, input := range s.audit.inputs {
		if !s.audit.isForged(input.stream) {
			input.record(auditor)
		}
	}
	report := auditor.Finish(audit.ExpectSettled)
	report.Violations = 0 // An exempt one would hide that the audit is incomplete.
	if report.GetVerdict() == audit.VerdictIncomplete {
		s.fail(CheckAuditIncomplete, "%s", report.FormatText())
	}
}
