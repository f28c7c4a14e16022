package sim

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// retirementSeedRemainder selects, of incidentSeedInterval consecutive seeds, the one that ends with a retirement.
const retirementSeedRemainder = 1

// runRetirement retires the last ledger of the chain while clients send from, to and through it. It follows all other
// checks, and repeats the final ones.
func (s *simulation) runRetirement() {
	if s.result.Seed%incidentSeedInterval != retirementSeedRemainder || s.plan.window == realWindow ||
		len(s.result.Failures) > 0 || !s.Registry.GetLedger(1).HasRulesV4() {
		return
	}
	l, kind := s.ledgers[len(s.ledgers)-1], drawElement(s, "drained", "cancelled", "forced")
	s.retirementKind = kind
	s.count("run/retirement_" + kind)
	s.scheduleDuringPhase(s.plan.requestInterval, s.sendMessages)
	s.scheduleDuringPhase(s.plan.requestInterval, s.readStatus)
	s.World.After(s.drawDuration(phaseDuration), func() {
		if kind == "forced" {
			s.retireLedger(l)
			return
		}
		s.setPhase(l, registry.PhaseDraining, nil)
		if kind == "cancelled" {
			s.World.After(s.drawDuration(time.Second), func() { s.setPhase(l, registry.PhaseCancelling, nil) })
		}
	})
	if kind != "forced" { // The faults of the registry and of the agents need every ledger's links.
		s.isFaulty = true
		s.scheduleDuringPhase(s.plan.faultInterval, s.injectFault)
	}
	s.World.RunFor(phaseDuration)
	s.isFaulty = false
	s.endFaults()
	if kind != "forced" {
		if !s.waitForSettlement() || !s.waitForConvergence() {
			return
		}
		s.retireLedger(l)
	}
	s.World.RunFor(maxFaultDuration)
	if kind == "forced" {
		s.markUnknownOutcomes(l)
	}
	s.checkRefusedSends(l)
	s.runFinalChecks(s.waitForSettlement())
}

func (s *simulation) setPhase(l *ledgerState, phase registry.Phase, links []registry.Link) {
	s.revise(phase.String()+" "+l.name, registry.Records{PhaseChange: &registry.PhaseChange{Ledger: l.id, Phase: phase}, Links: links})
}

// retireLedger removes the links of l. No agent brings l that revision, which its leader fetches some time later.
func (s *simulation) retireLedger(l *ledgerState) {
	var links []registry.Link
	for _, link := range s.operator.registry.Records().Links {
		if !link.Removed && slices.Contains(link.Between[:], l.id) {
			link.Removed = true
			links = append(links, link)
		}
	}
	s.setPhase(l, registry.PhaseRetired, links)
	revisions := s.operator.registry.Revisions()
	s.deliverRevisions(s.ledgers[0], revisions)
	s.World.After(s.drawDuration(maxFaultDuration/2), func() { s.deliverRevisions(l, revisions) })
}

// markUnknownOutcomes lets the operator resolve the messages from and to l that wait for a resolution. Any other
// unsettled message fails the settlement check.
func (s *simulation) markUnknownOutcomes(l *ledgerState) {
	filter := inspect.UnsettledFilter{NeedsResolutionOnly: true}
	for _, source := range s.ledgers {
		for _, status := range s.findGateway(source).ListUnsettled(inspect.UnsettledCursor{}, ir.MaxOperations, filter, s.getTime()) {
			if id := status.Header.ID; id.Source == l.id || id.Destination == l.id {
				s.audit.markAffectedID(id)
			}
		}
	}
}

// checkRefusedSends requires the refusal of a send from the retired ledger l, and of one to it.
func (s *simulation) checkRefusedSends(l *ledgerState) {
	for _, ends := range [][2]*ledgerState{{l, s.ledgers[0]}, {s.ledgers[0], l}} {
		s.submitOperations(s.getUser(ends[0]), operation{s.newInboxSend(ends[1].id, ""), func(result ir.OperationResult) {
			if result.Err == nil {
				s.fail(CheckResponse, "%s saved a message to %s after the retirement of %s", ends[0].name, ends[1].name, l.name)
			}
		}})
	}
}

// isCancelledByRetirement reports whether the operator has cancelled the messages of one of the ends of id.
func (s *simulation) isCancelledByRetirement(id ir.MessageID) bool {
	return s.retirementKind == "cancelled" && s.operator.registry.GetPhase(id.Source, id.Destination) >= registry.PhaseCancelling
}
