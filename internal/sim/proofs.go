package sim

import (
	"fmt"
	"time"

	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/verifier"
)

const (
	proofsPerLedger = 3
	// At rest, maxFinalStatusCount messages are asked about. Proofs are verified for maxFinalProofCount of them,
	// and for as many whose ID the destination has decided for another message.
	maxFinalStatusCount, maxFinalProofCount = 200, 3
)

// checkDecisionProofs verifies the proofs of some of the decisions of l.
func (s *simulation) checkDecisionProofs(l *ledgerState) {
	s.checkCoveredProofs(l)
	for _, d := range drawPermutation(s, l.decided)[:min(len(l.decided), proofsPerLedger)] {
		report, err := s.verifyProof(l, d.message, func(state inspect.Gateway) (*ir.Proof, *ir.Error) {
			return state.BuildProof(d.message.id)
		})
		if err == nil && (report.ID != d.message.id || report.Outcome.Verdict != d.verdict) {
			err = fmt.Errorf("the proof shows %s as %s, and the event log has %s",
				s.Registry.FormatMessageID(report.ID), report.Outcome.Verdict, d.verdict)
		}
		s.checkProof(l, d.message, report, err)
	}
}

// checkFinalOutcomes compares the statuses and proofs of genuine messages, lost ones too, with the ground truth.
func (s *simulation) checkFinalOutcomes() {
	proofCounts := map[bool]int{}
	for _, m := range drawPermutation(s, s.truth.saved)[:min(len(s.truth.saved), maxFinalStatusCount)] {
		source, destination := s.getLedger(m.id.Source), s.getLedger(m.id.Destination)
		if _, err := s.checkSourceStatus(s.findGateway(source), m.id); err != nil && !m.savedIn.isLost {
			s.fail(CheckFinalState, "%s has no status of %s: %v", source.name, s.formatMessage(m), err)
		}
		verdict := s.checkDestinationStatus(s.findGateway(destination), m)
		isConflict := destination.decisions[m.id].message != m
		if verdict == 0 || verdict == ir.VerdictUnknown || proofCounts[isConflict] == maxFinalProofCount {
			continue
		}
		proofCounts[isConflict]++
		report, err := s.verifyProof(destination, m, func(state inspect.Gateway) (*ir.Proof, *ir.Error) {
			return m.buildDestinationProof(state, s.Protocols)
		})
		s.checkProof(destination, m, report, err)
		if !m.savedIn.isLost {
			report, err = s.verifyProof(source, m, m.buildSourceProof)
			s.checkProof(source, m, report, err)
		}
	}
}

func (m *messageRecord) buildDestinationProof(state inspect.Gateway, protocols protocol.Set) (*ir.Proof, *ir.Error) {
	found, err := inspect.FindDecision(func(position uint64) (inspect.Candidate, *ir.Error) {
		candidate := state.LocateDecision(m.id, position)
		err := candidate.History.Load()
		return candidate, ir.AsError(err, ir.CodeInternal)
	})
	if err != nil {
		return nil, err
	}
	return found.BuildProof(m.digest, protocols, inspect.NewHistoryReader(state.ReadLog))
}

func (m *messageRecord) buildSourceProof(state inspect.Gateway) (*ir.Proof, *ir.Error) {
	status, err := state.GetSourceStatus(m.id)
	if err != nil {
		return nil, err
	}
	return status.BuildProof(state.GetRegistry(), ir.Hash{})
}

// checkProof judges the result of verifyProof on l. After an incident, a forged watermark may have released the
// digest, or the operator may have resolved the message.
func (s *simulation) checkProof(l *ledgerState, m *messageRecord, report *verifier.Report, err error) {
	switch code := ir.GetCode(err); {
	case err == nil:
		s.checkOutcome("a proof", m, report.Outcome.Verdict)
	case s.audit.isExempt(m.id) && (code == ir.CodePruned || code == ir.CodeOutcomeUnknown):
		s.count("exempt/proof_" + string(code))
	case code == ir.CodePruned && l.id == m.id.Destination && s.isBeyondRetention(m) && l.hasPrunedHistory():
		s.count("proof/beyond_retention")
	default:
		s.fail(CheckProof, "%s: %v", s.formatMessage(m), err)
	}
}

// verifyProof builds and certifies a proof of m on a random replica of l, and verifies it from the manifest.
func (s *simulation) verifyProof(
	l *ledgerState, m *messageRecord, build func(inspect.Gateway) (*ir.Proof, *ir.Error),
) (*verifier.Report, error) {
	name := drawElement(s, l.replicas...)
	proof, refusal := build(l.machines[name])
	if refusal != nil {
		return nil, refusal
	}
	isDone := false
	s.World.Post(name, func() {
		s.GetReplica(name).Certify(proof.GetStatement().Encode(), func(certificate ir.Quorum, err *ir.Error) {
			proof.Certificate, refusal, isDone = certificate, err, true
		})
	})
	if !s.World.RunUntil(func() bool { return isDone }, time.Minute) || refusal != nil {
		return nil, fmt.Errorf("%s did not certify the proof: %v", name, refusal) //nolint:errorlint // it may be nil
	}
	if err := verifier.AttachRegistry(s.operator.registry, s.Protocols, proof); err != nil {
		return nil, err
	}
	expected := verifier.Expectation{ID: s.operator.registry.FormatMessageID(m.id), AllowsUnbound: true}
	if proof.Status != nil && proof.Status.Digest != (ir.Hash{}) {
		expected.Digest = m.digest
	}
	report, err := verifier.VerifyMessageProof(s.Registry, s.Protocols, proof, expected)
	if err == nil {
		s.count("proof/" + string(report.Kind))
	}
	return report, err
}
