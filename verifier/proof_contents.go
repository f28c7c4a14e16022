package verifier

import (
	"bytes"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/merkle"
	"github.com/fallowmere/hopgate/registry"
)

// ProofKind labels what a proof shows.
type ProofKind string

// Proof kinds.
const (
	// KindJourney shows a message, every hop of the deciding attempt, and the outcome.
	KindJourney ProofKind = "journey"
	// KindStatus shows only the destination's verdict about a message ID.
	KindStatus ProofKind = "status"
)

// Contents is what a proof claims, with its hashes recomputed.
type Contents struct {
	Kind ProofKind
	ID   ir.MessageID
	// Outcome has no Result in a status proof.
	Outcome ir.Outcome
	// Registry is at the proof's last revision. It holds the keys of the certificate.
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
	known := trusted.Revisions()
	for index := range min(len(known), len(proof.Revisions)) {
		if !bytes.Equal(known[index], proof.Revisions[index]) {
			return nil, ir.Errorf(ir.CodeInvalidRevision, "the proof's revision %d differs from the verifier's revision %d", index+1, index+1)
		}
	}
	if proof.Journey != nil {
		return openJourney(trusted, proof)
	}
	embedded, err := applyRevisions(proof.Revisions, trusted)
	if err != nil {
		return nil, err
	}
	return &Contents{Kind: KindStatus, ID: proof.Status.ID, Outcome: ir.Outcome{Verdict: proof.Status.Verdict}, Registry: embedded}, nil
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
	return start.ApplyAll(revisions[start.Revision():])
}

func openJourney(trusted *registry.Registry, proof *ir.Proof) (contents *Contents, err error) {
	journey := proof.Journey
	if journey.Revision > uint64(len(proof.Revisions)) {
		return nil, ir.Errorf(ir.CodeInvalidRevision, "the outcome was decided at revision %d, and the proof has %d revisions",
			journey.Revision, len(proof.Revisions))
	}
	contents = &Contents{Kind: KindJourney, Outcome: journey.Outcome, Checkpoint: journey.Checkpoint}
	if contents.DecisionRegistry, err = applyRevisions(proof.Revisions[:journey.Revision], trusted); err != nil {
		return nil, err
	}
	if contents.Registry, err = applyRevisions(proof.Revisions, trusted, contents.DecisionRegistry); err != nil {
		return nil, err
	}
	packets, err := ir.DecodeBundle(trusted.Network(), journey.Bundle)
	if err != nil {
		return nil, ir.AsError(err, ir.CodeMalformed)
	}
	if len(packets) != 1 {
		return nil, ir.Errorf(ir.CodeMalformed, "the journey has %d packets, expected 1", len(packets))
	}
	contents.Packet = packets[0]
	if contents.Header, err = ir.DecodeHeader(contents.Packet.Header); err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "message header: %v", err)
	}
	contents.ID = contents.Header.ID
	leaf := journey.Outcome.Hash(contents.Packet, journey.Revision)
	if contents.Checkpoint.Root, err = merkle.ComputeProofRoot(journey.OutcomeProof, leaf, ir.MaxProofDepth); err != nil {
		return nil, ir.Errorf(ir.CodeMalformed, "the outcome's Merkle proof: %v", err)
	}
	return contents, nil
}
