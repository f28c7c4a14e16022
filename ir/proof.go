package ir

import "github.com/fallowmere/hopgate/internal/wire"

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
	// Revisions are the signed registry revisions from number 1 on that the proof needs.
	Revisions [][]byte
	Journey   *Journey
	// Status is the kind of proof that remains after the history is pruned. It has no hops.
	Status *Status
	// Certificate is the destination's validators' signatures of GetStatement.
	Certificate Quorum
}

type proofKind uint8

const (
	proofJourney proofKind = 1 + iota
	proofStatus
)

// GetStatement returns what Certificate signs.
func (p *Proof) GetStatement() Statement {
	if p.Journey != nil {
		return p.Journey.Checkpoint
	}
	return *p.Status
}

// Encode returns the binary form.
func (p *Proof) Encode() []byte {
	var buffer []byte
	if journey := p.Journey; journey != nil {
		buffer = journey.Outcome.Append(wire.AppendBytes([]byte{Version, byte(proofJourney)}, journey.Bundle))
		buffer = wire.AppendBytes(journey.Checkpoint.appendPosition(wire.AppendUint(buffer, journey.Revision)), journey.OutcomeProof)
	} else {
		buffer = append(p.Status.ID.Append([]byte{Version, byte(proofStatus)}), byte(p.Status.Verdict))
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
	reader.Version(Version)
	proof := &Proof{}
	if readEnum(reader, proofStatus) == proofJourney {
		proof.Journey = &Journey{
			Bundle:       reader.Bytes(MaxBatchSize),
			Outcome:      ReadOutcome(reader),
			Revision:     reader.Uint(),
			Checkpoint:   readPosition(reader),
			OutcomeProof: reader.Blob(),
		}
	} else {
		proof.Status = &Status{ID: ReadMessageID(reader), Verdict: ReadVerdict(reader)}
	}
	proof.Certificate = ReadQuorum(reader)
	for range reader.Count(64) {
		proof.Revisions = append(proof.Revisions, reader.Bytes(MaxRevisionSize))
	}
	return proof, reader.Finish()
}
