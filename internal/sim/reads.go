package sim

import (
	"github.com/fallowmere/hopgate/internal/audit"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// listLimit is the page size of the reads of unsettled messages.
const listLimit = 200

// readStatus reads a message's status at both ends. A read must see what any replica had applied
// when it began.
func (s *simulation) readStatus() {
	id, ok := s.drawRecentMessage()
	if !ok {
		return
	}
	m, source, destination := s.truth.lastSaved[id], s.getLedger(id.Source), s.getLedger(id.Destination)
	s.readLedger(source, func(replica string, state inspect.Gateway) {
		verdict, err := s.checkSourceStatus(state, id)
		if err != nil && !s.rollback.mayServeWithout(source, m.savedIn) {
			s.fail(CheckStaleRead, "%s does not know %s, which was reported saved: %v",
				replica, s.formatMessage(m), err)
		}
		s.recordObservation(id, verdict)
		if s.drawChance(10) {
			s.checkBacklog(replica, state)
		}
	})
	expected, isDecided := destination.decisions[id]
	s.readLedger(destination, func(replica string, state inspect.Gateway) {
		verdict := s.checkDestinationStatus(state, m)
		if isDecided && verdict != expected.verdict && !s.rollback.mayServeWithout(destination, expected.block) {
			s.fail(CheckStaleRead, "%s has the verdict %d of %s, which was %s before the read began",
				replica, verdict, s.formatMessage(m), expected.verdict)
		}
		s.recordObservation(id, verdict)
	})
}

// checkSourceStatus checks and returns the verdict of the message that the source has under id.
func (s *simulation) checkSourceStatus(state inspect.Gateway, id ir.MessageID) (ir.Verdict, *ir.Error) {
	status, err := state.GetSourceStatus(id)
	s.checkOutcome("the source's status", s.truth.lastSaved[id], status.Verdict)
	return status.Verdict, err
}

// checkDestinationStatus checks the status for the digest of m, and returns the verdict about its ID.
func (s *simulation) checkDestinationStatus(state inspect.Gateway, m *messageRecord) ir.Verdict {
	status := state.GetDestinationStatus(m.id)
	s.checkOutcome("the destination's status", m, status.Match(m.digest).Outcome.Verdict)
	return status.Outcome.Verdict
}

// checkBacklog requires a source's counters, streams and list to agree on its unsettled messages.
func (s *simulation) checkBacklog(replica string, state inspect.Gateway) {
	overview := state.GetOverview(s.getTime())
	streamTotal := uint64(0)
	for _, stream := range overview.Streams {
		streamTotal += stream.Unsettled
	}
	expected := overview.Totals.Saved - overview.Totals.Settled
	listed := state.ListUnsettled(inspect.UnsettledCursor{}, listLimit, inspect.UnsettledFilter{}, s.getTime())
	if streamTotal != expected || uint64(len(listed)) != min(expected, listLimit) {
		s.fail(CheckBacklog, "%s counts %d unsettled messages, its streams have %d, and it lists %d",
			replica, expected, streamTotal, len(listed))
	}
}

func (s *simulation) recordObservation(id ir.MessageID, verdict ir.Verdict) {
	if verdict != 0 {
		observation := audit.Observation{ID: id, Verdict: verdict, ObservedAt: s.getClientTime(id.Destination)}
		s.audit.addInput(id.Stream, func(auditor *audit.Auditor) { auditor.RecordObservation(observation) })
	}
}

// readLedger reads from a random replica of l, and calls visit if that succeeds. Like the API, it gets no answer
// from a ledger that is stopped.
func (s *simulation) readLedger(l *ledgerState, visit func(replica string, state inspect.Gateway)) {
	name := drawElement(s, l.replicas...)
	s.World.Post(name, func() {
		s.GetReplica(name).Read(func(machine statemachine.Machine, err *ir.Error) {
			if state, _ := machine.(inspect.Gateway); err == nil && state.CheckRollback() == nil {
				s.count("client/reads")
				s.recordRead(l, name)
				visit(name, state)
			}
		})
	})
}
