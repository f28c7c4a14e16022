package ir

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
)

// ProofVersion is the format version of proofs that carry excerpts in place of whole revisions.
const ProofVersion = 2

// MaxRevisionSize bounds a signed registry revision.
const MaxRevisionSize = 1 << 20

// Journey is a message's hops and its outcome under the destination's checkpoint.
type Journey struct {
	// Bundle holds exactly one packet, with every hop of its path.
	Bundle  []byte
	Outcome Outcome
	// Revision is the number of the registry revision under which the destination decided.
	Revision uint64
	// Checkpoint.Root is not encoded: the verifier computes it from OutcomeProof.
	Checkpoint   Checkpoint
	OutcomeProof []byte
}

// Proof is self-contained evidence of an outcome. Exactly one of Journey and Status is set.
type Proof struct {
	// Version is the format version; 0 means 1.
	Version byte
	// Revisions are, in version 1, the signed registry revisions from number 1 on. In version 2 they are
	// excerpts of those that the proof needs. verifier.AttachRegistry sets both fields.
	Revisions [][]byte
	Journey   *Journey
	// Status is the kind of proof that remains after the history is pruned. It has no hops.
	Status *Status
	// Certificate is the validators' signatures of GetStatement.
	Certificate Quorum
}

type proofKind uint8

const (
	proofJourney proofKind = 1 + iota
	proofStatus
	proofBoundStatus
	proofSourceStatus
	proofBoundSourceStatus
)

// statementKinds maps each kind of proof to the kind of its statement.
var statementKinds = []statementKind{
	proofJourney: statementCheckpoint, proofStatus: statementStatus,
	proofBoundStatus: statementBoundStatus, proofSourceStatus: statementSourceStatus,
	proofBoundSourceStatus: statementBoundSourceStatus,
}

// GetStatement returns what Certificate signs.
func (p *Proof) GetStatement() Statement {
	if p.Journey != nil {
		return p.Journey.Checkpoint
	}
	return *p.Status
}

// Encode returns the binary form.
func (p *Proof) Encode() []byte {
	buffer := []byte{max(p.Version, 1)}
	if journey := p.Journey; journey != nil {
		buffer = journey.Outcome.Append(wire.AppendBytes(append(buffer, byte(proofJourney)), journey.Bundle))
		buffer = wire.AppendBytes(journey.Checkpoint.appendPosition(wire.AppendUint(buffer, journey.Revision)), journey.OutcomeProof)
	} else {
		statement := p.Status.Encode()
		kind := slices.Index(statementKinds, statementKind(statement[0]))
		buffer = append(append(buffer, byte(kind)), statement[1:]...)
	}
	buffer = wire.AppendUint(p.Certificate.Append(buffer), len(p.Revisions))
	for _, revision := range p.Revisions {
		buffer = wire.AppendBytes(buffer, revision)
	}
	return buffer
}

// DecodeProof decodes the binary form. The result aliases encoded.
func DecodeProof(encoded []byte) (*Proof, error) {
	reader := wire.NewReader(encoded)
	proof := &Proof{Version: reader.VersionUpTo(ProofVersion)}
	if kind := readEnum(reader, proofBoundSourceStatus); kind == proofJourney {
		proof.Journey = &Journey{
			Bundle:       reader.Bytes(MaxBatchSize),
			Outcome:      ReadOutcome(reader),
			Revision:     reader.Uint(),
			Checkpoint:   readPosition(reader),
			OutcomeProof: reader.Blob(),
		}
	} else if reader.Err() == nil {
		proof.Status = new(readStatus(reader, statementKinds[kind]))
	}
	proof.Certificate = ReadQuorum(reader)
	for range reader.Count(64) {
		proof.Revisions = append(proof.Revisions, reader.Bytes(MaxRevisionSize))
	}
	return proof, reader.Finish()
}
