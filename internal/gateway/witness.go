package gateway

import (
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	witnessQueryVersion = 1
	// maxAnswerRevisionBytes is the size after which an answer takes no further revision.
	maxAnswerRevisionBytes = 1 << 20
	// witnessInterval is the least time from a published checkpoint to one that is published only for the witnesses.
	witnessInterval = ir.Second
	// A ledger that could not reach a witness may pass its lost heights, and must still find the conflict
	// later. Its wait has left a gap in its block times, so a witness keeps the checkpoints before the last gaps.
	minGapDuration = 4 * ir.Second
	// maxEarlierCount bounds BeforeGaps and BeforeRotations.
	maxEarlierCount = 4
)

// witnessedCheckpoints are a neighbour's certified checkpoints, for which this ledger is a witness.
type witnessedCheckpoints struct {
	// Newest and BeforeGaps are encoded transactions. Epoch, Height and Time are those of Newest.
	Newest     []byte
	BeforeGaps [][]byte
	Epoch      uint32
	Height     uint64
	Time       ir.Time
	// BeforeRotations has the last checkpoints of earlier epochs, which remain evidence if a later epoch is revoked.
	BeforeRotations [][]byte `json:",omitzero"`
}

// appendCheckpoint returns a new list of the last maxEarlierCount checkpoints of earlier and encoded.
func appendCheckpoint(earlier [][]byte, encoded []byte) [][]byte {
	return slices.Concat(earlier[max(len(earlier)+1-maxEarlierCount, 0):], [][]byte{encoded})
}

// witnessState maps neighbours to their retained checkpoints.
type witnessState map[ir.LedgerID]witnessedCheckpoints

// checkNewer refuses a checkpoint that would not replace the retained one. The epoch is compared first, so
// that a height that stolen keys certified does not outlast them.
func (w witnessState) checkNewer(certified *ir.CheckpointTransaction) *ir.Error {
	retained, height := w[certified.Checkpoint.Ledger], certified.Checkpoint.Height
	if cmp.Or(cmp.Compare(certified.Certificate.Epoch, retained.Epoch), cmp.Compare(height, retained.Height)) <= 0 {
		return ir.Errorf(ir.CodeDuplicateBatch, "the checkpoint at height %d is retained already", retained.Height)
	}
	return nil
}

func (w *witnessState) retainCheckpoint(certified *ir.CheckpointTransaction) *ir.Error {
	if err := w.checkNewer(certified); err != nil {
		return err
	}
	if *w == nil {
		*w = witnessState{}
	}
	retained := (*w)[certified.Checkpoint.Ledger]
	if retained.Newest != nil && certified.Checkpoint.Time.Sub(retained.Time) >= minGapDuration {
		retained.BeforeGaps = appendCheckpoint(retained.BeforeGaps, retained.Newest)
	}
	if retained.Newest != nil && certified.Certificate.Epoch > retained.Epoch {
		retained.BeforeRotations = appendCheckpoint(retained.BeforeRotations, retained.Newest)
	}
	retained.Newest, retained.Time = certified.Encode(), certified.Checkpoint.Time
	retained.Epoch, retained.Height = certified.Certificate.Epoch, certified.Checkpoint.Height
	(*w)[certified.Checkpoint.Ledger] = retained
	return nil
}

func (g *Gateway) admitCheckpoint(certified *ir.CheckpointTransaction) *ir.Error {
	if certified.Checkpoint.Ledger == g.config.Ledger {
		return g.checkRollbackEvidence(certified)
	}
	if err := g.state.Witness.checkNewer(certified); err != nil {
		return err
	}
	return g.admission.witness.retainCheckpoint(certified)
}

func (g *Gateway) applyCheckpoint(certified *ir.CheckpointTransaction) *ir.Error {
	if certified.Checkpoint.Ledger == g.config.Ledger {
		return g.applyRollbackEvidence(certified)
	}
	return g.state.Witness.retainCheckpoint(certified)
}

// isWitnessDue reports whether the current block's checkpoint is published even without a batch. Only
// what clients observe counts, so that a witness's own block does not keep an idle network busy.
func (g *Gateway) isWitnessDue() bool {
	isObserved := g.block.hasClientTransaction || len(g.block.decisions) > 0
	return isObserved && g.state.Time.Sub(g.state.PublishedAt) >= witnessInterval
}

// getNewestRegistry returns the registry in force, or the one that the process started with if that is
// newer, as after a rollback. Replicas may differ in it, so Apply must not use it.
func (g *Gateway) getNewestRegistry() *registry.Registry {
	if g.config.Genesis.Revision() > g.registry.Revision() {
		return g.config.Genesis
	}
	return g.registry
}

// ListWitnesses implements statemachine.Witnessed.
func (g *Gateway) ListWitnesses() (witnesses []statemachine.Witness) {
	newest := g.getNewestRegistry()
	for _, id := range newest.ListNeighbours(g.config.Ledger) {
		witnesses = append(witnesses, statemachine.Witness{Ledger: id, Replicas: newest.GetValidators(id).Members})
	}
	return witnesses
}

// EncodeWitnessQuery implements statemachine.Witnessed.
func (g *Gateway) EncodeWitnessQuery() []byte {
	query := wire.AppendUint(wire.AppendUint([]byte{witnessQueryVersion}, g.config.Ledger), g.registry.Revision())
	query = wire.AppendUint(query, g.ledger.Incarnation)
	return wire.AppendUint(query, len(g.registry.GetValidators(g.config.Ledger).Epochs))
}

// AnswerWitnessQuery implements statemachine.Witnessed. Revisions precede the checkpoints if the asking
// ledger lacks one that restores it, or keys that may have certified the checkpoints.
func (g *Gateway) AnswerWitnessQuery(query []byte) (transactions [][]byte) {
	reader := wire.NewReader(query)
	reader.Version(witnessQueryVersion)
	id, revision, incarnation, epochCount := ir.ReadLedgerID(reader), reader.Uint(), reader.Uint(), reader.Uint()
	newest := g.getNewestRegistry()
	record := newest.GetLedger(id)
	if reader.Finish() != nil || record == nil {
		return nil
	}
	if uint64(record.Incarnation) > incarnation || uint64(len(newest.GetValidators(id).Epochs)) > epochCount {
		for size := 0; revision < newest.Revision() && size < maxAnswerRevisionBytes; revision++ {
			signed := newest.Revisions()[revision]
			transactions = append(transactions, (&ir.RevisionTransaction{Revision: signed}).Encode())
			size += len(signed)
		}
	}
	retained := g.state.Witness[id]
	checkpoints := slices.Concat(
		[][]byte{g.admission.witness[id].Newest, retained.Newest}, retained.BeforeGaps, retained.BeforeRotations)
	return append(transactions, slices.DeleteFunc(checkpoints, func(encoded []byte) bool { return encoded == nil })...)
}

var _ statemachine.Witnessed = (*Gateway)(nil)
