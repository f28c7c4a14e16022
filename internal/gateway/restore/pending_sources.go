package restore

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/streamrules"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// ListPendingSources implements the method of linkquery.Server.
func (t *Tracker) ListPendingSources() []ir.LedgerID {
	return slices.DeleteFunc(slices.Clone(t.state.PendingSources), func(source ir.LedgerID) bool {
		return t.block.Registry.GetPhase(source, t.block.LedgerID) == registry.PhaseRetired
	})
}

// ListSourcesWithoutEnds returns the ledgers that were retired before their stream ends for the last restore arrived.
func (t *Tracker) ListSourcesWithoutEnds() (sources []ir.LedgerID) {
	current, incarnation := t.block.Registry, t.block.Ledger.Incarnation
	if incarnation == 0 || len(current.Records().Ledgers) == len(current.GetAllRecords().Ledgers) {
		return nil
	}
	isRestore := func(record registry.Ledger) bool {
		return record.ID == t.block.LedgerID && record.Incarnation == incarnation
	}
	isRestored := false
	for _, revision := range current.ListDecodedRevisions() {
		isRestored = isRestored || slices.ContainsFunc(revision.Ledgers, isRestore)
		if change := revision.PhaseChange; change != nil && change.Phase == registry.PhaseRetired &&
			(!isRestored || slices.Contains(t.state.PendingSources, change.Ledger)) {
			sources = append(sources, change.Ledger)
		}
	}
	return sources
}

// CheckStreamEnds refuses ends that this incarnation does not wait for.
func (t *Tracker) CheckStreamEnds(ends *ir.StreamEnds) *ir.Error {
	switch {
	case ends.Destination != t.block.LedgerID || ends.Incarnation != t.block.Ledger.Incarnation:
		return ir.Errorf(ir.CodeWrongEndpoint, "the stream ends are for incarnation %d of %s",
			ends.Incarnation, t.block.Registry.GetLedgerName(ends.Destination))
	case !slices.Contains(t.state.PendingSources, ends.Source):
		return ir.Errorf(ir.CodeDuplicateBatch, "the stream ends of %s are known",
			t.block.Registry.GetLedgerName(ends.Source))
	}
	for _, end := range ends.Ends {
		if t.block.Registry.GetApplication(end.Application) == nil {
			return ir.Errorf(ir.CodeUnknownApplication, "application %q is unknown at registry revision %d",
				end.Application, t.block.Registry.Revision())
		}
		if end.Next > streamrules.MaxAdvancedSequence { // no source could advance its stream past it
			return ir.Errorf(ir.CodeSequenceGap, "sequence %d exceeds %d", end.Next,
				uint64(streamrules.MaxAdvancedSequence))
		}
	}
	return nil
}

// CheckSourceRestored refuses the messages of source until its stream ends have arrived.
func (t *Tracker) CheckSourceRestored(source ir.LedgerID) *ir.Error {
	if !slices.Contains(t.state.PendingSources, source) {
		return nil
	}
	return ir.Errorf(ir.CodeRolledBack,
		"%s was restored and waits for the stream ends of %s, which will resend the message",
		t.block.Ledger.Name, t.block.Registry.GetLedgerName(source))
}

// AcceptStreamEnds ends the wait for the source of ends, unless CheckStreamEnds refuses them.
func (t *Tracker) AcceptStreamEnds(ends *ir.StreamEnds) *ir.Error {
	if err := t.CheckStreamEnds(ends); err != nil {
		return err
	}
	t.state.PendingSources = slices.DeleteFunc(t.state.PendingSources, func(id ir.LedgerID) bool { return id == ends.Source })
	return nil
}

// AddUnknownRange records sequences that lost blocks may have saved or executed.
func (t *Tracker) AddUnknownRange(lost inspect.SequenceRange) {
	t.state.UnknownRanges = append(t.state.UnknownRanges, lost)
}

// IsInUnknownRange reports whether a range of AddUnknownRange has id.
func (t *Tracker) IsInUnknownRange(id ir.MessageID) bool {
	return slices.ContainsFunc(t.state.UnknownRanges, func(lost inspect.SequenceRange) bool {
		return lost.Stream == id.Stream && lost.First <= id.Sequence && id.Sequence <= lost.Last
	})
}
