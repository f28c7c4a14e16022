package forgetest

import (
	"fmt"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Case is a proof for the network's manifest, with the expected result of its verification.
type Case struct {
	Name  string
	Proof *ir.Proof
	// Code is empty for a valid proof.
	Code ir.Code
	// Hop is the 1-based hop that the refusal names, or 0.
	Hop int
}

func (n *Network) proveStatus(verdict ir.Verdict) *ir.Proof {
	proof, err := n.ProveStatus(ir.Status{ID: NewMessage(4).Header.ID, Verdict: verdict})
	n.Check(err)
	return proof
}

// proveChanged proves verdict for NewMessage(hopCount) after change.
func (n *Network) proveChanged(hopCount int, verdict ir.Verdict, delay ir.Duration, change func(*Message)) *ir.Proof {
	message := NewMessage(hopCount)
	if change != nil {
		change(&message)
	}
	return n.Prove(n.Send(message), verdict, delay)
}

func setCancel(m *Message) { m.Attempt.Kind = ir.KindCancel }

func setSettlement(kind ir.AttemptKind) func(*Message) {
	return func(m *Message) {
		m.Attempt.Kind, m.Attempt.Path = kind, ir.NewPath(ir.GetSettlementLink(m.Header.ID.Source, m.Header.ID.Destination))
	}
}

func setPolicy(policy ir.Policy) func(*Message) { return func(m *Message) { m.Header.Policy = policy } }

// ListValidCases returns proofs of every kind, path length and verdict, with and without revisions.
func ListValidCases(tb testing.TB) (cases []Case) {
	n := New(tb)
	add := func(name string, proof *ir.Proof) { cases = append(cases, Case{Name: name, Proof: proof}) }
	for hopCount := 1; hopCount <= ir.MaxHops; hopCount++ {
		add(fmt.Sprintf("executed_%d_hops", hopCount), n.proveChanged(hopCount, ir.VerdictExecuted, 0, nil))
	}
	add("executed_at_deadline", n.proveChanged(1, ir.VerdictExecuted, 0, func(m *Message) { m.Header.Deadline = Start + 100 }))
	add("application_error", n.proveChanged(2, ir.VerdictApplicationError, 0, func(m *Message) {
		m.Header.ID.Sequence, m.Header.Channel = 1<<63+1, "é<\"\n"
		m.Header.Policy = ir.Policy{
			Protocols:       []string{"committee", "light_client"},
			MinThreshold:    3,
			MaxHops:         2,
			ExcludedLedgers: []ir.LedgerID{1, 3, 4},
		}
	}))
	add("expired_on_arrival", n.proveChanged(1, ir.VerdictExpired, ir.Hour, nil))
	add("expired_by_settlement", n.proveChanged(4, ir.VerdictExpired, ir.Hour, setSettlement(ir.KindExpire)))
	add("cancelled", n.proveChanged(1, ir.VerdictCancelled, 0, setCancel))
	add("policy_refused", n.proveChanged(1, ir.VerdictPolicyRefused, 0, nil))
	add("channel_closed", n.proveChanged(1, ir.VerdictChannelClosed, 0, func(m *Message) { m.Header.ChannelSequence = 2 }))
	add("status", n.proveStatus(ir.VerdictExecuted))

	traversal := n.Send(NewMessage(1))
	n.Rotate(Deadline, "a-attestor")
	proof := n.Prove(traversal, ir.VerdictExecuted, 0)
	add("epoch_in_grace_period", proof)
	n.Rotate(0, "b-validator")
	later, err := n.CompleteProof(2, &ir.Proof{Journey: proof.Journey})
	n.Check(err)
	add("certified_at_later_revision", later)
	n = New(tb)
	n.Rotate(0, "e-validator")
	add("status_after_revision", n.proveStatus(ir.VerdictExpired))
	return cases
}

// ListInvalidCases returns proofs that each break one rule. The destination's validators certify
// them, so that the rule itself has to refuse them.
func ListInvalidCases(tb testing.TB) []Case {
	n := New(tb)
	cases := []Case{
		{"executed_after_deadline", n.proveChanged(1, ir.VerdictExecuted, 1, func(m *Message) {
			m.Header.Deadline = Start + 100
		}), ir.CodeInvalidOutcome, 0},
		{"expired_at_deadline", n.proveChanged(1, ir.VerdictExpired, 0, func(m *Message) {
			m.Header.Deadline = Start + 100
		}), ir.CodeInvalidOutcome, 0},
		{"executed_by_cancel", n.proveChanged(1, ir.VerdictExecuted, 0, setCancel), ir.CodeInvalidOutcome, 0},
		{"executed_by_expire", n.proveChanged(2, ir.VerdictExecuted, 0, setSettlement(ir.KindExpire)), ir.CodeInvalidOutcome, 0},
		{"cancelled_by_deliver", n.proveChanged(1, ir.VerdictCancelled, 0, nil), ir.CodeInvalidOutcome, 0},
		{"policy_refused_by_cancel", n.proveChanged(1, ir.VerdictPolicyRefused, 0, setCancel), ir.CodeInvalidOutcome, 0},
		{"unordered_channel_closed", n.proveChanged(1, ir.VerdictChannelClosed, 0, nil), ir.CodeInvalidOutcome, 0},
		{"expired_acknowledgement", n.proveChanged(1, ir.VerdictExpired, ir.Hour, func(m *Message) {
			m.Header.ID.Sequence, m.Attempt.Kind = 0, ir.KindAcknowledge
		}), ir.CodeInvalidOutcome, 0},
		{"decided_before_arrival", n.proveChanged(2, ir.VerdictExecuted, -1, nil), ir.CodeInvalidOutcome, 2},
		{"deliver_over_settlement", n.proveChanged(2, ir.VerdictExecuted, 0, setSettlement(ir.KindDeliver)), ir.CodePolicyViolation, 0},
		{"zero_attempt_number", n.proveChanged(1, ir.VerdictExecuted, 0, func(m *Message) { m.Attempt.Number = 0 }), ir.CodeMalformed, 0},
		{"path_ends_elsewhere", n.proveChanged(2, ir.VerdictExecuted, 0, func(m *Message) {
			m.Header.ID.Destination = 4
		}), ir.CodeWrongEndpoint, 0},
		{"path_with_loop", n.proveChanged(1, ir.VerdictExecuted, 0, func(m *Message) {
			m.Attempt.Path = ir.NewPath(2, 4, 5)
		}), ir.CodeBrokenChain, 3},
		{"unknown_application", n.proveChanged(1, ir.VerdictExecuted, 0, func(m *Message) {
			m.Header.ID.Application = "other"
		}), ir.CodeUnknownApplication, 0},
		{"policy_protocol", n.proveChanged(3, ir.VerdictExecuted, 0, setPolicy(ir.Policy{Protocols: []string{"committee", "light_client"}})), ir.CodePolicyViolation, 3},
		{"policy_threshold", n.proveChanged(2, ir.VerdictExecuted, 0, setPolicy(ir.Policy{MinThreshold: 4})), ir.CodePolicyViolation, 2},
		{"policy_hop_count", n.proveChanged(2, ir.VerdictExecuted, 0, setPolicy(ir.Policy{MaxHops: 1})), ir.CodePolicyViolation, 0},
		{"policy_excluded_ledger", n.proveChanged(3, ir.VerdictExecuted, 0, setPolicy(ir.Policy{ExcludedLedgers: []ir.LedgerID{3}})), ir.CodePolicyViolation, 3},
	}
	traversal := n.Send(NewMessage(2))
	foreign, err := n.ProveJourney(ir.Checkpoint{
		Ledger: 2,
		Height: 1,
		Time:   traversal.ReceivedAt,
	}, ir.Decision{Packet: traversal.Packets[0], Outcome: ir.Outcome{Verdict: ir.VerdictExecuted}})
	n.Check(err)
	downgraded := n.proveStatus(ir.VerdictExecuted)
	flipped := n.proveStatus(ir.VerdictExecuted)
	downgraded.Certificate = n.proveChanged(4, ir.VerdictExecuted, 0, nil).Certificate
	flipped.Status.Verdict = ir.VerdictExpired
	cases = append(cases, Case{Name: "outcome_of_other_ledger", Proof: foreign, Code: ir.CodeWrongEndpoint, Hop: 0},
		Case{
			Name:  "status_with_journey_certificate",
			Proof: downgraded,
			Code:  ir.CodeInvalidSignature,
			Hop:   0,
		}, Case{Name: "status_with_other_verdict", Proof: flipped, Code: ir.CodeInvalidSignature, Hop: 0})
	return append(append(cases, listRevisedCases(tb)...), listAttackCases(n)...)
}

func listRevisedCases(tb testing.TB) []Case {
	proveAfter := func(revise func(*Network)) *ir.Proof {
		n := New(tb)
		traversal := n.Send(NewMessage(2))
		revise(n)
		return n.Prove(traversal, ir.VerdictExecuted, 0)
	}
	addApplication := func(n *Network) { n.Revise(registry.Records{Applications: []registry.Application{{Name: "other"}}}) }
	missing := proveAfter(addApplication)
	unsigned := proveAfter(addApplication)
	missing.Revisions = nil
	unsigned.Revisions[0][len(unsigned.Revisions[0])-8] ^= 1
	return []Case{
		{"revoked_epoch", proveAfter(func(n *Network) { n.Rotate(0, "b-validator") }), ir.CodeInactiveProfile, 2},
		{"ended_epoch", proveAfter(func(n *Network) { n.Rotate(Start+199, "a-attestor") }), ir.CodeInactiveProfile, 1},
		{"removed_link", proveAfter(func(n *Network) {
			link := *n.Registry.GetProfile(4).Link
			link.Removed = true
			n.Revise(registry.Records{Links: []registry.Link{link}})
		}), ir.CodeInactiveProfile, 2},
		{"application_policy", proveAfter(func(n *Network) {
			n.Revise(registry.Records{Applications: []registry.Application{{Name: "inbox", Policy: ir.Policy{MinThreshold: 6}}}})
		}), ir.CodePolicyViolation, 1},
		{"missing_revision", missing, ir.CodeInvalidRevision, 0},
		{"unsigned_revision", unsigned, ir.CodeUnauthorized, 0},
	}
}

// listAttackCases returns forged deliveries as a destination that accepted them would prove them.
func listAttackCases(n *Network) (cases []Case) {
	material := n.NewMaterial(NewMessage(4))
	for _, expected := range []struct {
		name string
		hop  int
	}{
		{"altered_payload", 1}, {"altered_context", 1}, {"altered_evidence", 1}, {"deleted_receipt", 0}, {"reordered_receipts", 1},
		{"cross_execution_splice", 2}, {"substituted_profile", 1}, {"wrong_registry_version", 4}, {"fake_verifier", 4}, {"wrong_endpoint", 4},
		{"zero_height", 4}, {"evidence_with_own_key", 4}, {"below_threshold", 4}, {"repeated_signer", 4}, {"forged_history", 1},
		{"omitted_history", 1}, {"foreign_network", 4}, {"foreign_role", 4}, {"skipped_window", 3},
	} {
		attack, _ := forge.FindAttack(expected.name)
		delivery, err := n.BuildAttack(attack, material)
		n.Check(err)
		receivedAt := material.Genuine.Checkpoint.Time + 100
		arrival, err := delivery.Open(n.Registry.Network(), receivedAt)
		n.Check(err)
		proof := n.Prove(&forge.Traversal{
			Deliveries: []*ir.Delivery{delivery},
			Packets:    arrival.Packets,
			ReceivedAt: receivedAt,
		}, ir.VerdictExecuted, 0)
		cases = append(cases, Case{Name: attack.Name, Proof: proof, Code: attack.Code, Hop: expected.hop})
	}
	return cases
}
