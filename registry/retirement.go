package registry

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fallowmere/hopgate/ir"
)

// Phase is a ledger's position in its retirement. It only increases, except that PhaseDraining may return to
// PhaseActive.
type Phase uint8

// Phases.
const (
	PhaseActive Phase = iota
	// PhaseDraining refuses new messages from, to and through the ledger. Those that are saved continue.
	PhaseDraining
	// PhaseCancelling also cancels the undecided messages from and to the ledger, over settlement links.
	PhaseCancelling
	// PhaseRetired ledgers have no link, not even a settlement link. An unsettled message from or to one has an
	// unknown outcome.
	PhaseRetired
)

var phaseNames = [...]string{"active", "draining", "cancelling", "retired"}

// String implements fmt.Stringer.
func (p Phase) String() string { return phaseNames[p] }

// PhaseChange sets the Phase of a ledger. It needs rules version 4.
type PhaseChange struct {
	Ledger ir.LedgerID
	Phase  Phase
}

// phasePrefixFormat follows the term in the signed description of a revision with a PhaseChange. A JSON key would
// make that revision invalid for the verifiers and SDKs of earlier releases, to which the ledger only loses its links.
const phasePrefixFormat = "ledger %d, phase %d: "

func (c *PhaseChange) formatPrefix() string {
	if c == nil {
		return ""
	}
	return fmt.Sprintf(phasePrefixFormat, c.Ledger, c.Phase)
}

// cutPhaseChange moves the prefix of the description into PhaseChange.
func (r *Revision) cutPhaseChange() {
	change := &PhaseChange{}
	_, _ = fmt.Sscanf(r.Description, phasePrefixFormat, &change.Ledger, &change.Phase) // A failed or inexact scan gives another prefix.
	if text, hasChange := strings.CutPrefix(r.Description, change.formatPrefix()); hasChange {
		r.PhaseChange, r.Description = change, text
	}
}

func (m *merger) getPhase(id ir.LedgerID) Phase {
	if phase, isChanged := m.phases[id]; isChanged {
		return phase
	}
	return m.base.GetPhase(id)
}

// changePhase applies change, which may be nil.
func (m *merger) changePhase(change *PhaseChange) error {
	if change == nil {
		return nil
	}
	switch ledger, phase := m.findLedger(change.Ledger), m.getPhase(change.Ledger); {
	case ledger == nil:
		return fmt.Errorf("the phase changes for the unknown ledger %d", change.Ledger)
	case !ledger.HasRulesV4():
		return fmt.Errorf("ledger %q: a retirement needs rules version 4", ledger.Name)
	case change.Phase > PhaseRetired || change.Phase < phase && phase != PhaseDraining:
		return fmt.Errorf("ledger %q: phase %d cannot follow phase %d", ledger.Name, change.Phase, phase)
	}
	m.phases[change.Ledger] = change.Phase
	return nil
}

// omitRetired sets the result of Records, and fails if a retired ledger is still needed.
func (r *Registry) omitRetired() error {
	r.serving = r.records
	for _, ledger := range r.records.Ledgers {
		if ledger.Phase != PhaseRetired {
			continue
		}
		if sequencer := r.GetSequencer(); len(r.ListNeighbours(ledger.ID)) > 0 || sequencer != nil && sequencer.ID == ledger.ID {
			return fmt.Errorf("ledger %q is retired, so it can neither have a link nor be the sequencer", ledger.Name)
		}
		replicas := r.keySets[ledger.Validators].Members
		r.serving.Ledgers = omitRecords(r.serving.Ledgers, func(l Ledger) bool { return l.ID == ledger.ID })
		r.serving.KeySets = omitRecords(r.serving.KeySets, func(k KeySet) bool { return k.Name == ledger.Validators })
		r.serving.Processes = omitRecords(r.serving.Processes, func(p Process) bool { return slices.Contains(replicas, p.Name) })
	}
	return nil
}

func omitRecords[T any](records []T, isOmitted func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(records), isOmitted)
}

// GetPhase returns the highest phase of the ledgers with ids. That of an unknown ledger is PhaseActive.
func (r *Registry) GetPhase(ids ...ir.LedgerID) (phase Phase) {
	for _, id := range ids {
		if ledger := r.ledgers.get(id); ledger != nil {
			phase = max(phase, ledger.Phase)
		}
	}
	return phase
}

// CheckActive fails if one of the ledgers with ids takes no new messages: with ir.CodeNoPath while it may return to
// service, and then with ir.CodeUnknownLedger, because a handler that waits for a path would wait forever.
func (r *Registry) CheckActive(ids ...ir.LedgerID) *ir.Error {
	phase := r.GetPhase(ids...)
	if phase == PhaseActive {
		return nil
	}
	name := r.GetLedgerName(ids[slices.IndexFunc(ids, func(id ir.LedgerID) bool { return r.GetPhase(id) == phase })])
	if phase == PhaseRetired {
		return ir.Errorf(ir.CodeUnknownLedger, "ledger %s is retired", name)
	}
	code := ir.CodeUnknownLedger
	if phase == PhaseDraining {
		code = ir.CodeNoPath
	}
	return ir.Errorf(code, "ledger %s is being retired, and neither sends nor receives new messages", name)
}
