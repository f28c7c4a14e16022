package forgetest

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
)

// setSigner returns the edit that replaces a proof's certificate by that of signer.
func (n *Network) setSigner(signer ir.LedgerID) func(*ir.Proof) {
	return func(proof *ir.Proof) {
		_, err := n.CompleteProof(signer, proof)
		n.Check(err)
	}
}

func listAttestationCases(tb testing.TB) []Case {
	n := New(tb)
	editCertificate := func(edit func(certificate *ir.Quorum, digest ir.Hash)) *ir.Proof {
		proof := n.proveStatus(ir.VerdictExecuted)
		edit(&proof.Certificate, ir.HashStatement(n.Registry.Network(), proof.Status.Encode()))
		return proof
	}
	return []Case{
		newCase("A1", "unknown_epoch", ir.CodeUnknownEpoch, 0,
			editCertificate(func(q *ir.Quorum, _ ir.Hash) { q.Epoch = 2 })),
		newCase("A1", "zero_epoch", ir.CodeUnknownEpoch, 0,
			editCertificate(func(q *ir.Quorum, _ ir.Hash) { q.Epoch = 0 })),
		newCase("A2", "revoked_epoch", ir.CodeInactiveProfile, 2, New(tb).proveAfter(revokeSecondHopKeys)),
		newCase("A2", "ended_epoch", ir.CodeInactiveProfile, 1,
			New(tb).proveAfter(func(n *Network) { n.Rotate(Start+199, "a-attestor") })),
		newCase("A3", "missing_signature", ir.CodeBelowThreshold, 0,
			editCertificate(func(q *ir.Quorum, _ ir.Hash) { q.Signers, q.Signatures = 0b11, q.Signatures[:2] })),
		newCase("A4", "surplus_signature", ir.CodeMalformed, 0, editCertificate(func(q *ir.Quorum, digest ir.Hash) {
			q.Add(3, n.Keys[n.Registry.GetValidators(5).GetEpoch(1).Keys[3]].Sign(digest))
		})),
		newCase("A4", "signer_outside_the_epoch", ir.CodeMalformed, 0,
			editCertificate(func(q *ir.Quorum, _ ir.Hash) { q.Signers = 0b100011 })),
		newCase("A5", "altered_last_signature", ir.CodeInvalidSignature, 0,
			editCertificate(func(q *ir.Quorum, _ ir.Hash) { q.Signatures[2][40] ^= 1 })),
	}
}

func listOutcomeCases(n *Network) []Case {
	trailing := append(n.proveExecution(1).Encode(), 0)
	return []Case{
		{Rule: "P1", Name: "proof_with_trailing_byte", Code: ir.CodeMalformed, Input: trailing},
		newCase("P4", "two_packets", ir.CodeMalformed, 0, editProof(n.proveExecution(1), func(p *ir.Proof) {
			// The second packet has passed no hop, so the first one's hashes stay the same.
			bundle, err := ir.DecodeRawBundle(p.Journey.Bundle)
			n.Check(err)
			first := bundle.Packets[0]
			bundle.Packets = append(bundle.Packets, ir.RawPacket{Header: first.Header, Attempt: first.Attempt})
			p.Journey.Bundle = bundle.Encode()
		})),
		newCase("P5", "merkle_proof_with_trailing_byte", ir.CodeMalformed, 0,
			editProof(n.proveExecution(1), func(p *ir.Proof) {
				p.Journey.OutcomeProof = append(p.Journey.OutcomeProof, 0)
			})),
		newCase("P7", "zero_outcome_height", ir.CodeMalformed, 0,
			n.provePlan(n.planJourney(2, 2), func(p *journeyPlan) { p.checkpoint.Height = 0 })),
		newCase("P7", "zero_outcome_time", ir.CodeMalformed, 0,
			n.provePlan(n.planJourney(2, 2), func(p *journeyPlan) { p.checkpoint.Time, p.hops[0].ReceivedAt = 0, 0 })),
		newCase("P8", "decided_before_arrival", ir.CodeInvalidOutcome, 2,
			n.proveChanged(2, ir.VerdictExecuted, -1, nil)),
		newCase("P10", "certified_by_source", ir.CodeInvalidSignature, 0,
			editProof(n.proveExecution(1), n.setSigner(1))),
		newCase("P10", "altered_result", ir.CodeInvalidSignature, 0,
			editProof(n.proveExecution(1), func(p *ir.Proof) { p.Journey.Outcome.Result = nil })),
	}
}

func listVerdictCases(n *Network) (cases []Case) {
	setEarlyDeadline := func(m *Message) { m.Header.Deadline = Start + 100 }
	for _, test := range []struct {
		name    string
		verdict ir.Verdict
		delay   ir.Duration
		change  func(*Message)
	}{
		{"executed_after_deadline", ir.VerdictExecuted, 1, setEarlyDeadline},
		{"application_error_after_deadline", ir.VerdictApplicationError, 1, setEarlyDeadline},
		{"expired_at_deadline", ir.VerdictExpired, 0, setEarlyDeadline},
		{"executed_by_cancel", ir.VerdictExecuted, 0, setCancel},
		{"executed_by_expire", ir.VerdictExecuted, 0, setSettlement(ir.KindExpire)},
		{"cancelled_by_expire_after_deadline", ir.VerdictCancelled, ir.Hour, setSettlement(ir.KindExpire)},
		{"cancelled_by_deliver", ir.VerdictCancelled, 0, nil},
		{"policy_refused_by_cancel", ir.VerdictPolicyRefused, 0, setCancel},
		{"unordered_channel_closed", ir.VerdictChannelClosed, 0, nil},
		{"expired_acknowledgement", ir.VerdictExpired, ir.Hour, func(m *Message) {
			m.Header.ID.Sequence, m.Attempt.Kind = 0, ir.KindAcknowledge
		}},
	} {
		proof := n.proveChanged(1, test.verdict, test.delay, test.change)
		cases = append(cases, newCase("P9", test.name, ir.CodeInvalidOutcome, 0, proof))
	}
	return cases
}

func listStatusCases(n *Network) []Case {
	prove := func(changes ...func(*ir.Status)) *ir.Proof { return n.proveStatus(ir.VerdictExecuted, changes...) }
	return []Case{
		newCase("S1", "status_of_unknown_source", ir.CodeWrongEndpoint, 0,
			prove(func(s *ir.Status) { s.ID.Source = 9 })),
		newCase("S1", "status_with_equal_ends", ir.CodeWrongEndpoint, 0, prove(func(s *ir.Status) { s.ID.Source = 5 })),
		newCase("S2", "status_of_zero_sequence", ir.CodeMalformed, 0, prove(func(s *ir.Status) { s.ID.Sequence = 0 })),
		newCase("S3", "status_with_journey_certificate", ir.CodeInvalidSignature, 0,
			editProof(prove(), func(p *ir.Proof) { p.Certificate = n.proveExecution(4).Certificate })),
		newCase("S3", "status_with_other_verdict", ir.CodeInvalidSignature, 0,
			editProof(prove(), func(p *ir.Proof) { p.Status.Verdict = ir.VerdictExpired })),
		newCase("S3", "status_with_other_digest", ir.CodeInvalidSignature, 0,
			editProof(prove(setDigest), func(p *ir.Proof) { p.Status.Digest[1]++ })),
		newCase("S3", "source_status_by_destination", ir.CodeInvalidSignature, 0,
			editProof(prove(setBySource), n.setSigner(5))),
		newCase("S3", "source_status_with_added_digest", ir.CodeInvalidSignature, 0,
			editProof(prove(setBySource), func(p *ir.Proof) { setDigest(p.Status) })),
		newCase("S3", "destination_status_by_source", ir.CodeInvalidSignature, 0,
			editProof(prove(setDigest), n.setSigner(1))),
	}
}

func listExpectationCases(n *Network) []Case {
	conflict, expiry := n.proveStatus(ir.VerdictIDConflict, setDigest), n.proveStatus(ir.VerdictExpired, setDigest)
	unbound := n.proveStatus(ir.VerdictIDConflict, setBySource)
	return []Case{
		newCase("M1", "conflict_under_other_id", ir.CodeWrongEndpoint, 0, conflict).
			withExpectation("a/e/inbox/8", statusDigest),
		newCase("M2", "conflict_of_other_digest", ir.CodeInvalidOutcome, 0, conflict).withExpectation(statusID, ir.Hash{2}),
		newCase("M2", "journey_of_other_digest", ir.CodeInvalidOutcome, 0, n.proveExecution(1)).withExpectation("", statusDigest),
		newCase("M2", "status_without_digest", ir.CodeInvalidOutcome, 0, n.proveStatus(ir.VerdictExpired)).
			withExpectation(statusID, statusDigest),
		newCase("M3", "conflict_for_digest_alone", ir.CodeInvalidOutcome, 0, conflict).withExpectation("", statusDigest),
		newCase("M3", "status_for_digest_alone", ir.CodeInvalidOutcome, 0, expiry).withExpectation("", statusDigest),
		newCase("M4", "conflict_without_expectation", ir.CodeInvalidOutcome, 0, conflict),
		newCase("M4", "conflict_for_id_alone", ir.CodeInvalidOutcome, 0, conflict).withExpectation(statusID, ir.Hash{}),
		newCase("M4", "source_conflict_without_expectation", ir.CodeInvalidOutcome, 0,
			n.proveStatus(ir.VerdictIDConflict, setBySource, setDigest)),
		newCase("M4", "conflict_with_digest_allowed_as_unbound", ir.CodeInvalidOutcome, 0, conflict).allowUnbound(),
		newCase("M5", "conflict_without_digest", ir.CodeInvalidOutcome, 0, unbound),
		newCase("M5", "conflict_without_digest_for_id", ir.CodeInvalidOutcome, 0, unbound).withExpectation(statusID, ir.Hash{}),
	}
}
