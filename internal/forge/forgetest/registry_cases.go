package forgetest

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// attachWholeRevisions converts proof to format version 1.
func (n *Network) attachWholeRevisions(proof *ir.Proof) {
	proof.Version, proof.Revisions = 1, n.Registry.Revisions()
}

// proveWithRevisions returns a status proof of format version 1 with the network's revisions and then added.
func (n *Network) proveWithRevisions(added ...[]byte) *ir.Proof {
	proof := editProof(n.proveStatus(ir.VerdictExecuted), n.attachWholeRevisions)
	proof.Revisions = append(proof.Revisions, added...)
	return proof
}

// signWithRoot returns an empty revision 1 of format version 2 that claims root.
func (n *Network) signWithRoot(root ir.Hash) []byte {
	body := n.encodeJSON(n.NewRevision(registry.Records{}))
	bodyHash := sha256.Sum256(body)
	header := slices.Concat(n.Manifest.Network[:], root[:], []byte{1}, bodyHash[:], []byte{0})
	quorum := n.signAsOperators(ir.HashForRole("revision", sha256.Sum256(header)))
	return quorum.Append(append(wire.AppendBytes([]byte{2}, body), root[:]...))
}

// flipSignatureBit returns a copy of signed, which ends with a signature, with one bit of that changed.
func flipSignatureBit(signed []byte) []byte {
	signed = bytes.Clone(signed)
	signed[len(signed)-8] ^= 1
	return signed
}

func listRevisionCases(tb testing.TB) []Case {
	n, revised, revisedV1 := New(tb), New(tb), New(tb)
	revised.Revise(registry.Records{})
	revisedV1.ReviseV1(registry.Records{})
	signChanged := func(n *Network, change func(*registry.Revision)) []byte {
		revision := n.NewRevision(registry.Records{})
		change(&revision)
		return n.SignRevisionV1(n.encodeJSON(revision))
	}
	valid, validV1 := revised.Registry.Revisions()[0], revisedV1.Registry.Revisions()[0]
	return []Case{
		newCase("R1", "revision_with_trailing_byte", ir.CodeInvalidRevision, 0,
			n.proveWithRevisions(append(bytes.Clone(valid), 0))),
		newCase("R2", "skipped_revision_number", ir.CodeInvalidRevision, 0,
			n.proveWithRevisions(signChanged(n, func(r *registry.Revision) { r.Number++ }))),
		newCase("R2", "other_previous_revision", ir.CodeInvalidRevision, 0,
			n.proveWithRevisions(signChanged(n, func(r *registry.Revision) { r.Previous[0]++ }))),
		newCase("R3", "unsigned_revision", ir.CodeUnauthorized, 0, n.proveWithRevisions(flipSignatureBit(valid))),
		newCase("R3", "unsigned_revision_of_version_1", ir.CodeUnauthorized, 0,
			n.proveWithRevisions(flipSignatureBit(validV1))),
		newCase("R6", "wrong_root", ir.CodeInvalidRevision, 0, n.proveWithRevisions(n.signWithRoot(ir.Hash{1}))),
		newCase("R7", "version_1_after_version_2", ir.CodeInvalidRevision, 0,
			revised.proveWithRevisions(signChanged(revised, func(*registry.Revision) {}))),
		newCase("P2", "unneeded_invalid_revision", ir.CodeInvalidRevision, 0, n.proveWithRevisions(make([]byte, 64))),
		newCase("P3", "missing_revision", ir.CodeInvalidRevision, 0,
			editProof(revisedV1.proveExecution(1), func(p *ir.Proof) { p.Revisions = nil })),
		newCase("P3", "missing_excerpt", ir.CodeInvalidRevision, 0,
			editProof(revised.proveExecution(1), func(p *ir.Proof) { p.Revisions = nil })),
	}
}

// listRecordCases returns cases of the rules for records. test/e2e/typescript draws many more.
func listRecordCases(tb testing.TB) (cases []Case) {
	n := New(tb)
	copyRecords := func() registry.Records {
		all := n.Registry.Records()
		return registry.Records{
			Ledgers:      slices.Clone(all.Ledgers[:1]),
			Applications: slices.Clone(all.Applications),
			Clients:      slices.Clone(all.Clients),
		}
	}
	raised := copyRecords()
	raised.Ledgers[0].Incarnation, raised.Applications[0].Version, raised.Clients[0].Generation = 1, 2, 1
	n.ReviseV1(raised)
	for _, test := range []struct {
		rule, name string
		change     func(*registry.Records)
	}{
		{"R4", "changed_finality_delay", func(r *registry.Records) { r.Ledgers[0].FinalityDelay++ }},
		{"R4", "decreased_incarnation", func(r *registry.Records) { r.Ledgers[0].Incarnation-- }},
		{"R4", "decreased_application_version", func(r *registry.Records) { r.Applications[0].Version-- }},
		{"R4", "decreased_client_generation", func(r *registry.Records) { r.Clients[0].Generation-- }},
		{"R5", "unknown_relayer", func(r *registry.Records) { r.Ledgers[0].Relayers = []string{"other"} }},
		{"R5", "incarnation_above_limit", func(r *registry.Records) {
			r.Ledgers[0].Incarnation = ir.MaxIncarnation + 1
		}},
		{"R5", "unknown_client_role", func(r *registry.Records) { r.Clients[0].Role = "other" }},
	} {
		changes := copyRecords()
		test.change(&changes)
		proof := n.proveWithRevisions(n.SignRevisionV1(n.encodeJSON(n.NewRevision(changes))))
		cases = append(cases, newCase(test.rule, test.name, ir.CodeInvalidRevision, 0, proof))
	}
	return cases
}

// proveHiding is proveAfter with an excerpt that has the paths of all needed entries but hidden.
func proveHiding(tb testing.TB, revise func(*Network), hidden registry.EntryKey) *ir.Proof {
	n := New(tb)
	proof := n.proveAfter(revise)
	keys := slices.DeleteFunc([]registry.EntryKey{
		registry.NewLinkKey(2), registry.NewLinkKey(4), registry.NewApplicationKey("inbox"),
		registry.NewEpochKey("a-attestor", 1), registry.NewEpochKey("b-validator", 1),
		registry.NewEpochKey("c-validator", 1),
	}, func(key registry.EntryKey) bool { return key == hidden })
	proof.Revisions, _ = n.Registry.BuildExcerpts(map[uint64][]registry.EntryKey{1: keys})
	return proof
}

func listExcerptCases(tb testing.TB) []Case {
	n := New(tb)
	n.Revise(n.NewHandover())
	n.Rotate(0, "e-validator")
	editExcerpts := func(edit func(handover, last []byte) [][]byte) *ir.Proof {
		proof := n.proveStatus(ir.VerdictExecuted)
		proof.Revisions = edit(proof.Revisions[0], proof.Revisions[1])
		return proof
	}
	unusedKey := n.Registry.GetValidators(5).GetEpoch(2).Keys[4]
	return []Case{
		newCase("E1", "excerpt_with_trailing_byte", ir.CodeInvalidRevision, 0,
			editExcerpts(func(handover, last []byte) [][]byte { return [][]byte{handover, append(last, 0)} })),
		newCase("E2", "repeated_excerpt", ir.CodeInvalidRevision, 0,
			editExcerpts(func(handover, last []byte) [][]byte { return [][]byte{handover, last, last} })),
		newCase("E3", "missing_handover", ir.CodeUnauthorized, 0,
			editExcerpts(func(_, last []byte) [][]byte { return [][]byte{last} })),
		newCase("E3", "altered_entry", ir.CodeUnauthorized, 0, editExcerpts(func(handover, last []byte) [][]byte {
			return [][]byte{handover, bytes.Replace(last, unusedKey[:], n.Manifest.Clients[0].Key[:], 1)}
		})),
		newCase("E4", "hidden_revocation", ir.CodeUnknownEpoch, 2,
			proveHiding(tb, revokeSecondHopKeys, registry.NewEpochKey("b-validator", 1))),
		newCase("E4", "hidden_link_removal", ir.CodeUnknownLink, 2,
			proveHiding(tb, removeSecondLink, registry.NewLinkKey(4))),
		newCase("E4", "hidden_policy", ir.CodeUnknownApplication, 0,
			proveHiding(tb, raiseInboxThreshold, registry.NewApplicationKey("inbox"))),
	}
}

// listForkCases returns proofs with revisions that the first operators signed, and the network lacks.
func listForkCases(tb testing.TB) []Case {
	known, fork := New(tb), New(tb)
	known.Revise(known.NewHandover())
	fork.Revise(registry.Records{})
	substituted := known.proveExecution(1)
	substituted.Revisions = fork.proveExecution(1).Revisions
	cases := []Case{
		newCase("K1", "forked_excerpt", ir.CodeInvalidRevision, 0, fork.proveExecution(1)),
		newCase("K1", "forked_revision", ir.CodeInvalidRevision, 0, fork.proveWithRevisions()),
	}
	fork.Revise(registry.Records{})
	cases = append(cases,
		newCase("K2", "signed_by_replaced_operators", ir.CodeInvalidRevision, 0, fork.proveExecution(1)))
	for index := range cases {
		cases[index].Known = known.Registry.Revisions()
	}
	return append(cases, newCase("P10", "outcome_under_forked_revision", ir.CodeInvalidSignature, 0, substituted))
}
