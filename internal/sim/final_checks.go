package sim

import (
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/internal/inspect"
)

const convergenceTimeout = 2 * time.Minute

// describeUnsettled returns the source's status of each ledger's oldest unsettled messages.
func (s *simulation) describeUnsettled() string {
	var text strings.Builder
	for _, l := range s.ledgers {
		if state := s.findGateway(l); state != nil {
			oldest := state.ListUnsettled(inspect.UnsettledCursor{}, 3, inspect.UnsettledFilter{}, s.getTime())
			for _, status := range oldest {
				fmt.Fprintf(&text, "\n  %s %+v", s.Registry.FormatMessageID(status.Header.ID), status)
			}
		}
	}
	return text.String() + "\n  " + s.findDivergence()
}

// waitForConvergence reports whether every replica catches up and every outbox drains in time.
func (s *simulation) waitForConvergence() bool {
	timeout := convergenceTimeout + settlementWindowCount*s.plan.window.Std()
	if !s.waitUntil(timeout, func() bool { return s.findDivergence() == "" }) {
		s.fail(CheckConvergence, "%s after the last settlement, %s", timeout, s.findDivergence())
		return false
	}
	return true
}

// findDivergence says what keeps the network from being at rest, or is empty.
func (s *simulation) findDivergence() string {
	for _, l := range s.ledgers {
		for _, name := range l.replicas {
			if status, ok := s.getServingStatus(name); !ok || status.AppliedHeight != l.getLastBlock().height {
				return fmt.Sprintf("%s is %s at height %d of %d",
					name, status.Role, status.AppliedHeight, len(l.blocks)-1)
			}
		}
		state := s.findGateway(l)
		if revision := state.GetRegistry().Revision(); revision != s.operator.registry.Revision() {
			return fmt.Sprintf("%s is at registry revision %d of %d", l.name, revision, s.operator.registry.Revision())
		}
		for _, application := range state.GetOverview(s.getTime()).Applications {
			if application.DeferredCount+application.DeferredCallbackCount > 0 {
				return fmt.Sprintf("%s has the deferrals %+v", l.name, application)
			}
		}
		for _, outbox := range state.ListOutboxes() {
			// Repeated attempts behind the real window would keep a run going for another hour.
			if s.operator.registry.GetProfile(outbox.Link).Link.ChallengeWindow != realWindow {
				return fmt.Sprintf("the outbox of %s holds batches %d to %d", s.operator.registry.FormatLink(outbox.Link), outbox.First, outbox.Next-1)
			}
		}
	}
	return ""
}

// runFinalChecks checks the network at rest if every message has settled, and audits the run.
func (s *simulation) runFinalChecks(hasSettled bool) {
	if hasSettled && s.waitForConvergence() {
		for _, l := range s.ledgers {
			s.checkOverviews(l)
			s.checkInbox(l)
		}
		s.checkLending()
		s.checkGovernance()
		s.checkCallbacks()
		for _, l := range s.ledgers {
			s.checkDecisionProofs(l)
		}
		s.checkFinalOutcomes()
	}
	s.runAudit()
}

// checkOverviews compares the replicas' state beyond the digest, and looks for leaked quota.
func (s *simulation) checkOverviews(l *ledgerState) {
	expected := s.findGateway(l).GetOverview(s.getTime())
	if expected.BacklogBytes != 0 || len(expected.Streams) > 0 || len(expected.StalledChannels) > 0 ||
		expected.Totals.CallbackErrors != l.getLastBlock().refusedCallbackCount {
		s.fail(CheckFinalState, "%s has a backlog, a stalled channel or a failed callback with every message settled: %+v", l.name, expected)
	}
	for _, name := range l.replicas {
		if actual := l.machines[name].GetOverview(s.getTime()); !reflect.DeepEqual(actual, expected) {
			s.fail(CheckFinalState, "%s has the overview %+v, and another replica has %+v", name, actual, expected)
		}
	}
}
