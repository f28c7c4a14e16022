package verifier

import (
	"bytes"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// ProofKind labels what a proof shows.
type ProofKind string

// Proof kinds.
const (
	// KindJourney shows a message, every hop of the deciding attempt, and the outcome.
	KindJourney ProofKind = "journey"
	// KindStatus shows only a certified verdict about a message.
	KindStatus ProofKind = "status"
)

// Contents is what a proof claims, with its hashes recomputed.
type Contents struct {
	Kind ProofKind
	ID   ir.MessageID
	// Outcome has no Result in a status proof.
	Outcome ir.Outcome
	// Digest is the message's digest. It is zero for a status that binds none; see ir.Status.
	// That of a status identifies a message only together with ID.
	Digest ir.Hash
	// BySource marks a status that the source certifies, and not the destination.
	BySource bool
	// Registry is at the proof's last revision. It holds the keys of the certificate. In format
	// version 2, it and DecisionRegistry are partial; see registry.Registry.OpenExcerpts.
	Registry *registry.Registry

	// The remaining fields are set for KindJourney only.

	// DecisionRegistry is at the revision under which the destination decided.
	DecisionRegistry *registry.Registry
	Header           ir.Header
	Packet           *ir.Packet
	// Checkpoint has the root that the outcome's leaf leads to.
	Checkpoint ir.Checkpoint
}

// OpenProof applies a proof's revisions and decodes its journey. It checks no evidence and no
// certificate: only VerifyProof says whether the contents are true.
func OpenProof(trusted *registry.Registry, proof *ir.Proof) (*Contents, error) {
	if proof == nil || (proof.Journey == nil) == (proof.Status == nil) {
		return nil, ir.Errorf(ir.CodeMalformed, "a proof must have either a journey or a status")
	}
	var decidingNumber uint64
	if proof.Journey != nil {
		decidingNumber = proof.Journey.Revision
	}
	deciding, last, err := OpenRevisions(trusted, proof.Version, proof.Revisions, decidingNumber)
	if err != nil {
		return nil, err
	}
	if deciding == nil {
		return nil, ir.Errorf(ir.CodeInvalidRevision, "the outcome was decided at revision %d, which the proof lacks",
			decidingNumber)
	}
	if status := proof.Status; status != nil {
		return &Contents{
			Kind: KindStatus, ID: status.ID, Outcome: ir.Outcome{Verdict: status.Verdict},
			Digest: status.Digest, BySource: status.BySource, Registry: last,
		}, nil
	}
	return openJourney(proof.Journey, deciding, last)
}

// OpenRevisions verifies the revisions of a proof with the format version. It returns the registry
// at decidingNumber, or nil if they lack that revision, and the registry at the last one.
func OpenRevisions(
	trusted *registry.Registry, version byte, revisions [][]byte, decidingNumber uint64,
) (deciding, last *registry.Registry, err error) {
	if version == ir.ProofVersion {
		return trusted.OpenExcerpts(revisions, decidingNumber)
	}
	known := trusted.Revisions()
	for index := range min(len(known), len(revisions)) {
		if !bytes.Equal(known[index], revisions[index]) {
			return nil, nil, ir.Errorf(ir.CodeInvalidRevision,
				"the proof's revision %d differs from the verifier's revision %[1]d", index+1)
		}
	}
	if deciding, err = applyRevisions(revisions[:min(decidingNumber, uint64(len(revisions)))], trusted); err != nil {
		return nil, nil, err
	}
	last, err = applyRevisions(revisions, trusted, deciding)
	if deciding.Revision() != decidingNumber {
		deciding = nil
	}
	return deciding, last, err
}

// applyRevisions returns the registry after revisions. It starts from the latest of candidates
// that is not past them; each candidate's revisions must agree with revisions.
func applyRevisions(revisions [][]byte, candidates ...*registry.Registry) (*registry.Registry, error) {
	start := candidates[0].Genesis()
	for _, candidate := range candidates {
		if candidate.Revision() > start.Revision() && candidate.Revision() <= uint64(len(revisions)) {
			start = candidate
		}
	}
	for _, signed := range revisions[start.Revision():] { // The specification checks the registry after each.
		next, err := start.Apply(signed)
		if err != nil {
			return nil, err
		}
		start = next
	}
	return start, nil
}

func decodePacket(network ir.Hash, journey *ir.Journey) (*ir.Packet, ir.Header, error) {
	packets, err := ir.DecodeBundle(network, journey.Bundle)
	if err != nil {
		return nil, ir.Header{}, ir.AsError(err, ir.CodeMalformed)
	}
	if len(packets) != 1 {
		return nil, ir.Header{}, ir.Errorf(ir.CodeMalformed, "the journey has %d packets, expected 1", len(packets))
	}
	header, err := ir.DecodeHeader(packets[0].Header)
	if err != nil {
		return nil, header, ir.Errorf(ir.CodeMalformed, "message header: %v", err)
	}
	return packets[0], header, nil
}

func openJourney(journey *ir.Journey, deciding, last *registry.Registry) (*Contents, error) {
	packet, header, err := decodePacket(last.Network(), journey)
	if err != nil {
		return nil, err
	}
	contents := &Contents{
		Kind: KindJourney, ID: header.ID, Outcome: journey.Outcome, Digest: packet.Digest, Registry: last,
		DecisionRegistry: deciding, Header: header, Packet: packet, Checkpoint: journey.Checkpoint,
	}
	leaf := journey.Outcome.Hash(packet, journey.Revision, deciding.GetRevisionDigest())
	contents.Checkpoint.Root, err = ir.ComputeCheckpointRoot(
		journey.Checkpoint, journey.OutcomeProof, leaf, ir.MaxProofDepth)
	if err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "the outcome's Merkle proof: %v", err)
	}
	return contents, nil
}
