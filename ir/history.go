package ir

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/merkle"
)

// Format versions of a History. It has the lowest one that can encode it.
const (
	digestHistoryVersion = 2 // adds RevisionDigest
	coverHistoryVersion  = 3 // adds Covers, CoverDistance and the parts that are deliveries
)

// minCoverSize is the size of the shortest encoded Cover.
const minCoverSize = 37

// Decision is an outcome with the packet that led to it.
type Decision struct {
	Packet  *Packet
	Outcome Outcome
}

// History is the decisions of one block, with all that their proofs need but a certificate.
type History struct {
	Checkpoint Checkpoint
	// Revision is the number of the registry revision in force during the block.
	Revision uint64
	// RevisionDigest is that revision's digest, or zero if it has none.
	RevisionDigest Hash
	// OutcomesProof leads from the root over the decisions' leaves to the checkpoint's root.
	OutcomesProof []byte
	Decisions     []Decision
	// The Cover of each of the decisions' hops is in Covers, or in those of the CoverDistance previous records.
	Covers        []*Cover
	CoverDistance uint64
	// Arrivals are deliveries that the block accepted. They change only how the decisions' packets are encoded.
	Arrivals []*Arrival
}

// Encode returns the canonical encoding. There must be at least one decision.
func (h *History) Encode() []byte { return new(Encoder).AppendHistory(nil, h) }

// AppendHistory appends what h.Encode returns.
func (e *Encoder) AppendHistory(buffer []byte, h *History) []byte {
	for _, cover := range h.Covers {
		e.sources = append(e.sources, cover.Evidence)
	}
	parts, hasDelivery := e.splitHistory(h)
	version := h.getVersion(hasDelivery)
	buffer = slices.Grow(buffer, 112+len(h.OutcomesProof)+len(parts[0].bundle)+2*len(h.Decisions))
	buffer = h.Checkpoint.Append(append(buffer, version))
	if version >= digestHistoryVersion {
		buffer = append(buffer, h.RevisionDigest[:]...)
	}
	if version == coverHistoryVersion {
		buffer = wire.AppendUint(wire.AppendUint(buffer, h.CoverDistance), len(h.Covers))
		for _, cover := range h.Covers {
			buffer = cover.Append(buffer)
		}
	}
	buffer = wire.AppendBytes(wire.AppendUint(buffer, h.Revision), h.OutcomesProof)
	buffer = wire.AppendUint(buffer, len(parts))
	for index := range parts {
		buffer = parts[index].appendEncoding(buffer)
	}
	for _, decision := range h.Decisions {
		buffer = decision.Outcome.Append(buffer)
	}
	return buffer
}

// DecodeHistoryCheckpoint returns the checkpoint of an encoded History without decoding the rest.
func DecodeHistoryCheckpoint(encoded []byte) (Checkpoint, error) {
	reader := wire.NewReader(encoded)
	reader.VersionUpTo(coverHistoryVersion)
	return ReadCheckpoint(reader), reader.Err()
}

// DecodeHistoryCovers returns the covers of an encoded History without decoding the rest. They alias encoded.
func DecodeHistoryCovers(encoded []byte) ([]*Cover, error) {
	reader := wire.NewReader(encoded)
	history := readHistoryPrefix(reader)
	return history.Covers, reader.Err()
}

func readHistoryPrefix(reader *wire.Reader) *History {
	version, history := reader.VersionUpTo(coverHistoryVersion), &History{Checkpoint: ReadCheckpoint(reader)}
	if version >= digestHistoryVersion {
		history.RevisionDigest = reader.Hash()
	}
	if version == coverHistoryVersion {
		history.CoverDistance = reader.Uint()
		for range reader.Count(minCoverSize) {
			history.Covers = append(history.Covers, ReadCover(reader))
		}
	}
	return history
}

func (h *History) getVersion(hasDelivery bool) byte {
	switch {
	case hasDelivery || len(h.Covers) > 0 || h.CoverDistance > 0:
		return coverHistoryVersion
	case h.RevisionDigest != Hash{}:
		return digestHistoryVersion
	}
	return Version
}

// DecodeHistory decodes a History. The result aliases encoded.
func DecodeHistory(network Hash, encoded []byte) (*History, error) {
	reader := wire.NewReader(encoded)
	history := readHistoryPrefix(reader)
	history.Revision, history.OutcomesProof = reader.Uint(), reader.Blob()
	for range reader.Count(1) {
		packets, err := history.readPart(network, reader)
		if err != nil {
			return nil, err
		}
		for _, packet := range packets {
			history.Decisions = append(history.Decisions, Decision{Packet: packet})
		}
	}
	if reader.Err() == nil && encoded[0] != history.getVersion(len(history.Arrivals) > 0) {
		reader.Fail("version %d does not match the history's revision digest, covers and deliveries", encoded[0])
	}
	if len(history.Decisions) == 0 {
		reader.Fail("history without a decision")
	}
	for index := range history.Decisions {
		history.Decisions[index].Outcome = ReadOutcome(reader)
	}
	return history, reader.Finish()
}

// Find returns the index of the decision about id, or -1.
func (h *History) Find(id MessageID) int {
	prefix := id.Append(nil)
	for index, decision := range h.Decisions {
		if bytes.HasPrefix(decision.Packet.Header, prefix) {
			return index
		}
	}
	return -1
}

// ComputeLeaves returns the decisions' checkpoint leaves.
func (h *History) ComputeLeaves() []Hash {
	leaves := make([]Hash, len(h.Decisions))
	for index, decision := range h.Decisions {
		leaves[index] = decision.Outcome.Hash(decision.Packet, h.Revision, h.RevisionDigest)
	}
	return leaves
}

// BuildJourney returns the journey of the decision at index.
func (h *History) BuildJourney(index int) (*Journey, error) {
	tree, err := h.BuildOutcomeTree()
	if err != nil {
		return nil, err
	}
	return tree.BuildJourney(index), nil
}

// OutcomeTree is the Merkle tree over a History's decisions. It is safe for concurrent use.
type OutcomeTree struct {
	history  *History
	ancestry ancestry
	tree     merkle.Tree
}

// BuildOutcomeTree hashes every decision once, for any number of journeys.
func (h *History) BuildOutcomeTree() (*OutcomeTree, error) {
	leaves := h.ComputeLeaves()
	root, err := ComputeCheckpointRoot(h.Checkpoint, h.OutcomesProof, merkle.ComputeRoot(leaves), MaxCheckpointDepth)
	if err != nil || root != h.Checkpoint.Root {
		return nil, fmt.Errorf("%w: the decisions at height %d do not lead to their checkpoint's root",
			wire.ErrMalformed, h.Checkpoint.Height)
	}
	previous, merkleProof, _ := LinkedFormat.cutAncestry(new(Arena), h.OutcomesProof) // ComputeCheckpointRoot has accepted it
	tree, _ := merkle.BuildBalanced(leaves, merkleProof)
	return &OutcomeTree{history: h, ancestry: previous, tree: tree}, nil
}

// BuildJourney returns the journey of the decision at index. It does not alias the history.
func (t *OutcomeTree) BuildJourney(index int) *Journey {
	h, decision := t.history, t.history.Decisions[index]
	decision.Outcome.Result = bytes.Clone(decision.Outcome.Result)
	return &Journey{
		Bundle: EncodeBundle([]*Packet{decision.Packet}), Outcome: decision.Outcome, Revision: h.Revision,
		Checkpoint:   h.Checkpoint,
		OutcomeProof: t.tree.AppendProof(t.ancestry.appendSuffix(nil, 0), []int32{int32(index)}),
	}
}
