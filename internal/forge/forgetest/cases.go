package forgetest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/verifier"
)

// Case is a proof for the network's manifest, with the expected result of its verification.
type Case struct {
	Name string
	// Proof is nil if Input is in the JSON form or does not decode.
	Proof *ir.Proof
	Input []byte
	// Known are the signed revisions that the verifier has.
	Known [][]byte
	// Expected is the message that the verifier expects.
	Expected verifier.Expectation
	// Rule names the rule of docs/reference/specification.md that refuses the proof. Like Code, it is empty for a valid one.
	Rule string
	Code ir.Code
	// Hop is the 1-based hop that the refusal names, or 0.
	Hop int
}

func newCase(rule, name string, code ir.Code, hop int, proof *ir.Proof) Case {
	return Case{Name: name, Proof: proof, Input: proof.Encode(), Rule: rule, Code: code, Hop: hop}
}

// withExpectation returns the case for a verifier that expects id and digest.
func (c Case) withExpectation(id string, digest ir.Hash) Case {
	c.Expected = verifier.Expectation{ID: id, Digest: digest}
	return c
}

// allowUnbound returns the case for a verifier that accepts an id_conflict without a digest.
func (c Case) allowUnbound() Case {
	c.Expected.AllowsUnbound = true
	return c
}

func (n *Network) proveExecution(hopCount int) *ir.Proof {
	return n.proveChanged(hopCount, ir.VerdictExecuted, 0, nil)
}

// editProof returns proof after edit.
func editProof(proof *ir.Proof, edit func(*ir.Proof)) *ir.Proof {
	edit(proof)
	return proof
}

// proveStatus proves verdict for the ID of NewMessage(4) after changes.
func (n *Network) proveStatus(verdict ir.Verdict, changes ...func(*ir.Status)) *ir.Proof {
	status := ir.Status{ID: NewMessage(4).Header.ID, Verdict: verdict}
	for _, change := range changes {
		change(&status)
	}
	proof, err := n.ProveStatus(status)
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

// statusID is the ID of NewMessage(4), and statusDigest the digest that setDigest sets.
const statusID = "a/e/inbox/7"

var statusDigest = ir.Hash{1}

func setDigest(s *ir.Status) { s.Digest = statusDigest }

func setBySource(s *ir.Status) { s.BySource = true }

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
	add := func(name string, proof *ir.Proof) { cases = append(cases, newCase("", name, "", 0, proof)) }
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
	add("cancelled_by_retirement", n.proveChanged(4, ir.VerdictCancelled, 0, setSettlement(ir.KindExpire)))
	add("cancelled", n.proveChanged(1, ir.VerdictCancelled, 0, setCancel))
	add("policy_refused", n.proveChanged(1, ir.VerdictPolicyRefused, 0, nil))
	add("channel_closed", n.proveChanged(1, ir.VerdictChannelClosed, 0, func(m *Message) { m.Header.ChannelSequence = 2 }))
	add("application_version", n.proveChanged(1, ir.VerdictExecuted, 0, func(m *Message) {
		m.Header.Extension.ApplicationVersion = 2
	}))
	add("predecessor", n.proveChanged(1, ir.VerdictExecuted, 0, func(m *Message) {
		m.Header.ChannelSequence = 2
		m.Header.Extension = ir.HeaderExtension{ApplicationVersion: 1, Predecessor: 6, PredecessorDigest: ir.Hash{6}}
	}))
	add("status", n.proveStatus(ir.VerdictExecuted))
	cases = append(cases, newCase("", "status_with_digest", "", 0, n.proveStatus(ir.VerdictIDConflict, setDigest)).
		withExpectation(statusID, statusDigest))
	add("status_by_source_with_digest", n.proveStatus(ir.VerdictExecuted, setBySource, setDigest))
	add("status_by_source", n.proveStatus(ir.VerdictExecuted, setBySource))
	cases = append(cases, newCase("", "unbound_conflict", "", 0, n.proveStatus(ir.VerdictIDConflict, setBySource)).allowUnbound())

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
	return slices.Concat(cases, listValidHistoryCases(tb), listValidLinkCases(tb))
}

// listValidHistoryCases returns proofs after each kind of change to the registry.
func listValidHistoryCases(tb testing.TB) (cases []Case) {
	add := func(name string, proof *ir.Proof) { cases = append(cases, newCase("", name, "", 0, proof)) }
	n := New(tb)
	n.Revise(n.NewClient("shop"))
	add("after_added_client", n.proveExecution(1))
	for range 2 {
		n.Revise(n.NewHandover())
		n.Rotate(Deadline, "a-attestor", "b-validator", "c-validator")
	}
	add("after_handovers", n.proveExecution(1))

	n = New(tb)
	// The last two roles are in one order as UTF-8 and in the other as UTF-16.
	roles := map[string]string{"attestor": "a-attestor", "\uffee": "a-attestor", "\U00010000": "a-attestor"}
	policy := ir.Policy{
		Protocols: []string{"committee"}, MinThreshold: 5, MaxHops: 1, ExcludedLedgers: []ir.LedgerID{2},
	}
	n.Revise(registry.Records{
		Ledgers: []registry.Ledger{{ID: 6, Name: "f", Validators: "e-validator", Relayers: []string{"relayer"}}},
		Links: []registry.Link{
			{ID: 10, Between: [2]ir.LedgerID{6, 1}, Protocol: "committee", KeySets: [2]map[string]string{nil, roles}},
		},
		Applications: []registry.Application{{Name: "other", Policy: policy}},
	})
	add("over_added_records", n.proveChanged(1, ir.VerdictExecuted, 0, func(m *Message) {
		m.Header.ID.Destination, m.Header.ID.Application, m.Attempt.Path = 6, "other", ir.NewPath(11)
	}))
	add("whole_revisions", editProof(n.proveExecution(1), n.attachWholeRevisions))

	n = New(tb)
	all := n.Manifest.Records
	add("every_registry_key", n.proveWithRevisions(n.SignRevisionV1(n.EncodeWithEveryKey(n.NewRevision(registry.Records{
		Operators: all.Operators, Ledgers: all.Ledgers[:1], Links: all.Links[:1], KeySets: all.KeySets[:1],
		Applications: all.Applications, Clients: all.Clients, Processes: all.Processes[:1],
	})))))
	n.ReviseV1(registry.Records{Applications: []registry.Application{{Name: "inbox", Policy: policy}}})
	add("after_revision_of_version_1", n.proveExecution(1))
	n.Revise(registry.Records{})
	add("after_revisions_of_both_versions", n.proveExecution(1))
	return cases
}

// ListInvalidCases returns proofs that each break one rule, and the proofs of forged deliveries. The
// destination's validators certify them, so that the rule itself has to refuse them.
func ListInvalidCases(tb testing.TB) []Case {
	n := New(tb)
	return slices.Concat(
		listAttestationCases(tb), listRevisionCases(tb), listRecordCases(tb), listExcerptCases(tb), listForkCases(tb),
		listAttemptCases(n), listHopCases(n), listPolicyCases(n), listOutcomeCases(n), listVerdictCases(n),
		listStatusCases(n), listExpectationCases(n),
		listJSONCases(n), listAttackCases(n, "", catalogAttacks), listLinkCases(tb),
	)
}

// refusedAttack is an attack with the hop that the refusal of its proof names.
type refusedAttack struct {
	name string
	hop  int
}

var catalogAttacks = []refusedAttack{
	{"altered_payload", 1}, {"altered_context", 1}, {"altered_evidence", 1}, {"deleted_receipt", 0}, {"reordered_receipts", 1},
	{"cross_execution_splice", 2}, {"substituted_profile", 1}, {"wrong_registry_version", 4}, {"fake_verifier", 4}, {"wrong_endpoint", 4},
	{"zero_height", 4}, {"evidence_with_own_key", 4}, {"below_threshold", 4}, {"repeated_signer", 4}, {"forged_history", 1},
	{"omitted_history", 1}, {"foreign_network", 4}, {"foreign_role", 4}, {"skipped_window", 3},
}

// listAttackCases returns forged deliveries as a destination that accepted them would prove them.
// A forgery may break several rules, all of which rule P6 includes.
func listAttackCases(n *Network, namePrefix string, attacks []refusedAttack) (cases []Case) {
	material := n.NewMaterial(NewMessage(4))
	for _, expected := range attacks {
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
		cases = append(cases, newCase("P6", namePrefix+attack.Name, attack.Code, expected.hop, proof))
	}
	return cases
}
