package ir

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/merkle"
)

// historyVersion is the format version of a History with a RevisionDigest. One without has version 1.
const historyVersion = 2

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
}

// Encode returns the canonical encoding. There must be at least one decision.
func (h *History) Encode() []byte { return new(Encoder).AppendHistory(nil, h) }

// AppendHistory appends what h.Encode returns.
func (e *Encoder) AppendHistory(buffer []byte, h *History) []byte {
	packets := make([]*Packet, len(h.Decisions))
	for index, decision := range h.Decisions {
		packets[index] = decision.Packet
	}
	bundles := e.splitBundles(packets)
	buffer = slices.Grow(buffer, 112+len(h.OutcomesProof)+len(bundles[0].Encoded)+2*len(packets))
	if h.RevisionDigest == (Hash{}) {
		buffer = h.Checkpoint.Append(append(buffer, Version))
	} else {
		buffer = append(h.Checkpoint.Append(append(buffer, historyVersion)), h.RevisionDigest[:]...)
	}
	buffer = wire.AppendBytes(wire.AppendUint(buffer, h.Revision), h.OutcomesProof)
	buffer = wire.AppendUint(buffer, len(bundles))
	for _, bundle := range bundles {
		buffer = wire.AppendBytes(buffer, bundle.Encoded)
	}
	for _, decision := range h.Decisions {
		buffer = decision.Outcome.Append(buffer)
	}
	return buffer
}

// DecodeHistoryCheckpoint returns the checkpoint of an encoded History without decoding the rest.
func DecodeHistoryCheckpoint(encoded []byte) (Checkpoint, error) {
	reader := wire.NewReader(encoded)
	reader.VersionUpTo(historyVersion)
	return ReadCheckpoint(reader), reader.Err()
}

// DecodeHistory decodes a History. The result aliases encoded.
func DecodeHistory(network Hash, encoded []byte) (*History, error) {
	reader := wire.NewReader(encoded)
	version, history := reader.VersionUpTo(historyVersion), &History{Checkpoint: ReadCheckpoint(reader)}
	if version == historyVersion {
		history.RevisionDigest = readDigest(reader)
	}
	history.Revision, history.OutcomesProof = reader.Uint(), reader.Blob()
	for range reader.Count(1) {
		packets, err := DecodeBundle(network, reader.Bytes(MaxBatchSize))
		if err != nil {
			return nil, err
		}
		for _, packet := range packets {
			history.Decisions = append(history.Decisions, Decision{Packet: packet})
		}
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
	history *History
	forest  merkle.Forest
	root    merkle.Node
}

// BuildOutcomeTree hashes every decision once, for any number of journeys.
func (h *History) BuildOutcomeTree() (*OutcomeTree, error) {
	var forest merkle.Forest
	forest.Grow(len(h.Decisions), len(h.OutcomesProof))
	leaves := make([]merkle.Node, len(h.Decisions))
	for leafIndex, leaf := range h.ComputeLeaves() {
		leaves[leafIndex] = forest.AddLeaf(leaf)
	}
	root, err := forest.AddProof(h.OutcomesProof, []merkle.Node{forest.JoinBalanced(leaves)}, MaxCheckpointDepth)
	if err != nil || forest.Hash(root) != h.Checkpoint.Root {
		return nil, fmt.Errorf("%w: the decisions at height %d do not lead to their checkpoint's root",
			wire.ErrMalformed, h.Checkpoint.Height)
	}
	return &OutcomeTree{history: h, forest: forest, root: root}, nil
}

// BuildJourney returns the journey of the decision at index. It does not alias the history.
func (t *OutcomeTree) BuildJourney(index int) *Journey {
	h, decision := t.history, t.history.Decisions[index]
	decision.Outcome.Result = bytes.Clone(decision.Outcome.Result)
	return &Journey{
		Bundle: EncodeBundle([]*Packet{decision.Packet}), Outcome: decision.Outcome, Revision: h.Revision,
		Checkpoint: h.Checkpoint, OutcomeProof: t.forest.AppendProof(nil, t.root, []int32{int32(index)}),
	}
}
