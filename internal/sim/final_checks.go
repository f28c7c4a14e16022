package sim

import (
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/verifier"
)

const (
	convergenceTimeout = 2 * time.Minute
	proofsPerLedger    = 3
)

// describeUnsettled returns the source's status of each ledger's oldest unsettled messages.
func (s *simulation) describeUnsettled() string {
	var text strings.Builder
	for _, l := range s.ledgers {
		if state := s.findGateway(l); state != nil {
			for _, status := range state.ListUnsettled(inspect.UnsettledCursor{}, 3, inspect.UnsettledFilter{}, s.getTime()) {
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
			if status, ok := s.getServingStatus(name); !ok || status.AppliedHeight != uint64(len(l.digests)) {
				return fmt.Sprintf("%s is %s at height %d of %d", name, status.Role, status.AppliedHeight, len(l.digests))
			}
		}
		state := s.findGateway(l)
		if revision := state.GetRegistry().Revision(); revision != s.operator.registry.Revision() {
			return fmt.Sprintf("%s is at registry revision %d of %d", l.name, revision, s.operator.registry.Revision())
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

// checkFinalState runs once the network is at rest.
func (s *simulation) checkFinalState() {
	for _, l := range s.ledgers {
		s.checkOverviews(l)
		s.checkInbox(l)
	}
	s.checkLending()
	s.checkGovernance()
	for _, l := range s.ledgers {
		for _, id := range drawPermutation(s, l.decided)[:min(len(l.decided), proofsPerLedger)] {
			if err := s.verifyOutcome(l, id); err != nil {
				s.fail(CheckProof, "%s: %v", s.Registry.FormatMessageID(id), err)
			}
		}
	}
}

// checkOverviews compares the replicas' state beyond the digest, and looks for leaked quota.
func (s *simulation) checkOverviews(l *ledgerState) {
	expected := s.findGateway(l).GetOverview(s.getTime())
	if expected.BacklogBytes != 0 || len(expected.Streams) > 0 || len(expected.StalledChannels) > 0 || expected.Totals.CallbackErrors != 0 {
		s.fail(CheckFinalState, "%s has a backlog, a stalled channel or a failed callback with every message settled: %+v", l.name, expected)
	}
	for _, name := range l.replicas {
		if actual := l.machines[name].GetOverview(s.getTime()); !reflect.DeepEqual(actual, expected) {
			s.fail(CheckFinalState, "%s has the overview %+v, and another replica has %+v", name, actual, expected)
		}
	}
}

// verifyOutcome gets the proof of a message from a random replica, and verifies it from the manifest.
func (s *simulation) verifyOutcome(l *ledgerState, id ir.MessageID) error {
	name := drawElement(s, l.replicas...)
	proof, refusal := l.machines[name].BuildProof(id)
	if refusal != nil {
		return refusal
	}
	isDone := false
	s.World.Post(name, func() {
		s.GetReplica(name).Certify(proof.GetStatement().Encode(), func(certificate ir.Quorum, err *ir.Error) {
			proof.Certificate, refusal, isDone = certificate, err, true
		})
	})
	if !s.World.RunUntil(func() bool { return isDone }, time.Minute) || refusal != nil {
		return fmt.Errorf("%s did not certify the proof: %w", name, refusal)
	}
	if err := verifier.AttachRegistry(s.operator.registry, s.Protocols, proof); err != nil {
		return err
	}
	report, err := verifier.VerifyProof(s.Registry, s.Protocols, proof)
	if err != nil {
		return err
	}
	s.count("proof/" + string(report.Kind))
	if report.ID != id || report.Outcome.Verdict != l.verdicts[id] {
		return fmt.Errorf("the proof shows %s as %s, and the event log has %s",
			s.Registry.FormatMessageID(report.ID), report.Outcome.Verdict, l.verdicts[id])
	}
	return nil
}
