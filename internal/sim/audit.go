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
	// affectedStreams lists the streams with a forged packet, a lost block or a restored end. The audit takes an ID for
	// one message and a log for permanent, so only the ground truth judges them.
	affectedStreams []ir.Stream
}

func (a *auditLog) addInput(stream ir.Stream, record func(*audit.Auditor)) {
	a.inputs = append(a.inputs, auditInput{stream: stream, record: record})
}

// addBlock numbers the blocks anew, so that those after a rollback follow the lost ones.
func (a *auditLog) addBlock(l *ledgerState, events event.Block) {
	l.auditedBlockCount++
	events.Index = l.auditedBlockCount
	a.addInput(ir.Stream{}, func(auditor *audit.Auditor) { auditor.RecordBlock(l.id, &events) })
}

func (a *auditLog) isAffected(stream ir.Stream) bool {
	return slices.Contains(a.affectedStreams, stream)
}

func (a *auditLog) markAffected(stream ir.Stream) {
	if !a.isAffected(stream) {
		a.affectedStreams = append(a.affectedStreams, stream)
	}
}

// runAudit audits the whole run so far.
func (s *simulation) runAudit() {
	auditor := audit.New(audit.Config{
		Registry: s.Registry, ReloadRegistry: func() *registry.Registry { return s.operator.registry },
		ClockTolerance: clockTolerance + s.plan.maxClockSkew,
		IncludesStream: func(stream ir.Stream) bool { return !s.audit.isAffected(stream) },
	})
	for _, input := range s.audit.inputs {
		if !s.audit.isAffected(input.stream) {
			input.record(auditor)
		}
	}
	report := auditor.Finish(audit.ExpectSettled)
	for _, violation := range report.Examples {
		s.fail(Check(violation.Name), "%s %s: %s", violation.Promise, violation.ID, violation.Detail)
	}
	if report.GetVerdict() == audit.VerdictIncomplete {
		s.fail(CheckAuditIncomplete, "%s", report.FormatText())
	}
}
