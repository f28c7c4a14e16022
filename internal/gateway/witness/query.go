package witness

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/internal/wire"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

const (
	witnessQueryVersion = 1
	// maxAnswerRevisionBytes is the size after which an answer takes no further revision.
	maxAnswerRevisionBytes = 1 << 20
	// A ledger that has skipped a witness may pass its lost heights, and must still find the conflict
	// later. Its outage has left a gap in its block times, so a witness keeps the checkpoints before the last gaps.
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

// retainedCheckpoints maps neighbours to their retained checkpoints.
type retainedCheckpoints map[ir.LedgerID]witnessedCheckpoints

// checkNewer refuses a checkpoint that would not replace the retained one. The epoch is compared first, so
// that a height that stolen keys certified does not outlast them.
func (w retainedCheckpoints) checkNewer(certified *ir.CheckpointTransaction) *ir.Error {
	retained, height := w[certified.Checkpoint.Ledger], certified.Checkpoint.Height
	if cmp.Or(cmp.Compare(certified.Certificate.Epoch, retained.Epoch), cmp.Compare(height, retained.Height)) <= 0 {
		return ir.Errorf(ir.CodeDuplicateBatch, "the checkpoint at height %d is retained already", retained.Height)
	}
	return nil
}

func (w *retainedCheckpoints) retainCheckpoint(certified *ir.CheckpointTransaction) *ir.Error {
	if err := w.checkNewer(certified); err != nil {
		return err
	}
	if *w == nil {
		*w = retainedCheckpoints{}
	}
	retained := (*w)[certified.Checkpoint.Ledger]
	if retained.Newest != nil && certified.Checkpoint.Time.Sub(retained.Time) >= minGapDuration {
		retained.BeforeGaps = collections.AppendBounded(retained.BeforeGaps, retained.Newest, maxEarlierCount)
	}
	if retained.Newest != nil && certified.Certificate.Epoch > retained.Epoch {
		retained.BeforeRotations = collections.AppendBounded(retained.BeforeRotations, retained.Newest, maxEarlierCount)
	}
	retained.Newest, retained.Time = certified.Encode(), certified.Checkpoint.Time
	retained.Epoch, retained.Height = certified.Certificate.Epoch, certified.Checkpoint.Height
	(*w)[certified.Checkpoint.Ledger] = retained
	return nil
}

// AdmitCheckpoint is ApplyCheckpoint for the leader's view.
func (e *Evidence) AdmitCheckpoint(certified *ir.CheckpointTransaction) *ir.Error {
	if certified.Checkpoint.Ledger == e.block.LedgerID {
		return e.checkRollbackEvidence(certified)
	}
	if err := e.state.Witness.checkNewer(certified); err != nil {
		return err
	}
	return e.admission.witness.retainCheckpoint(certified)
}

// ApplyCheckpoint retains a neighbour's checkpoint, or stops the ledger for an own one that its chain lacks.
func (e *Evidence) ApplyCheckpoint(certified *ir.CheckpointTransaction) *ir.Error {
	if certified.Checkpoint.Ledger == e.block.LedgerID {
		return e.applyRollbackEvidence(certified)
	}
	return e.state.Witness.retainCheckpoint(certified)
}

// GetNewestRegistry returns the registry in force, or the one that the process started with if that is
// newer, as after a rollback. Replicas may differ in it, so Apply must not use it.
func (e *Evidence) GetNewestRegistry() *registry.Registry {
	if e.started.IsNewerThan(e.block.Registry) {
		return e.started
	}
	return e.block.Registry
}

// HasRevisions implements statemachine.Witnessed.
func (e *Evidence) HasRevisions() bool { return e.GetNewestRegistry().Revision() > 0 }

func (e *Evidence) getPreviewedRegistry() *registry.Registry {
	newest := e.GetNewestRegistry()
	if e.previewed != nil && e.previewed.IsNewerThan(newest) {
		return e.previewed
	}
	return newest
}

// PreviewRevisions implements statemachine.Witnessed. It ignores an answer with a revision that is not valid next.
func (e *Evidence) PreviewRevisions(transactions [][]byte) {
	known := e.getPreviewedRegistry()
	var added [][]byte
	for _, encoded := range transactions {
		decoded, _ := ir.DecodeTransaction(encoded)
		if offered, ok := decoded.(*ir.RevisionTransaction); ok &&
			!slices.ContainsFunc(known.Revisions(), func(signed []byte) bool { return bytes.Equal(signed, offered.Revision) }) {
			added = append(added, offered.Revision)
		}
	}
	if next, err := known.ApplyAll(added); err == nil && len(added) > 0 {
		e.previewed = next
	}
}

// ListWitnesses implements statemachine.Witnessed.
func (e *Evidence) ListWitnesses() (witnesses []statemachine.Witness) {
	newest := e.GetNewestRegistry()
	ids := slices.DeleteFunc(newest.ListNeighbours(e.block.LedgerID), func(id ir.LedgerID) bool {
		return e.getPreviewedRegistry().GetPhase(id) == registry.PhaseRetired
	})
	// A pending link has carried nothing, and its other end may not exist yet. If it was activated in a lost block,
	// any other witness passes that revision.
	connected := slices.DeleteFunc(slices.Clone(ids), func(id ir.LedgerID) bool {
		return !slices.ContainsFunc(newest.GetOutbound(e.block.LedgerID), func(profile *registry.Profile) bool {
			return profile.To.ID == id && !profile.Link.Pending
		})
	})
	if len(connected) > 0 {
		ids = connected
	}
	// An added ledger without a link may get one later, so its first time needs a check too.
	if sequencer := newest.GetSequencer().ID; len(ids) == 0 && e.block.Height == 0 && e.HasRevisions() && sequencer != e.block.LedgerID {
		ids = append(ids, sequencer)
	}
	for _, id := range ids {
		witnesses = append(witnesses, statemachine.Witness{Ledger: id, Replicas: newest.GetValidators(id).Members})
	}
	return witnesses
}

// witnessQuery names the asking ledger and its registry revision. Its encoding ends with two reserved zeros.
type witnessQuery struct {
	ledger   ir.LedgerID
	revision uint64
}

func decodeWitnessQuery(encoded []byte) (witnessQuery, error) {
	reader := wire.NewReader(encoded)
	reader.Version(witnessQueryVersion)
	query := witnessQuery{ledger: ir.ReadLedgerID(reader), revision: reader.Uint()}
	reader.Bounded(0)
	reader.Bounded(0)
	return query, reader.Finish()
}

// EncodeWitnessQuery implements statemachine.Witnessed.
func (e *Evidence) EncodeWitnessQuery() []byte {
	query := wire.AppendUint(wire.AppendUint([]byte{witnessQueryVersion}, e.block.LedgerID), e.block.Registry.Revision())
	return append(query, 0, 0)
}

// CheckWitnessQuery implements statemachine.Witnessed.
func (e *Evidence) CheckWitnessQuery(encoded []byte) error {
	_, err := decodeWitnessQuery(encoded)
	return err
}

// AnswerWitnessQuery implements statemachine.Witnessed. The revisions that the asking ledger lacks precede the
// checkpoints, which need their keys and incarnations.
func (e *Evidence) AnswerWitnessQuery(encoded []byte) (transactions [][]byte) {
	query, err := decodeWitnessQuery(encoded)
	if err != nil {
		return nil
	}
	size := 0
	for _, signed := range listMissingRevisions(e.GetNewestRegistry(), query.revision) {
		if size >= maxAnswerRevisionBytes {
			return transactions
		}
		transactions = append(transactions, (&ir.RevisionTransaction{Revision: signed}).Encode())
		size += len(signed)
	}
	return append(transactions, e.ListWitnessedCheckpoints(query.ledger)...)
}

// ListWitnessedCheckpoints implements the method of linkquery.Server.
func (e *Evidence) ListWitnessedCheckpoints(id ir.LedgerID) [][]byte {
	if id == e.block.LedgerID {
		return nil
	}
	retained := e.state.Witness[id]
	checkpoints := slices.Concat(
		[][]byte{e.admission.witness[id].Newest, retained.Newest}, retained.BeforeGaps, retained.BeforeRotations)
	return slices.DeleteFunc(checkpoints, func(encoded []byte) bool { return encoded == nil })
}

// CheckWitnessAnswer implements statemachine.Witnessed. A checkpoint of revoked or ended keys cannot stop the
// ledger, but it confirms nothing either: it is ignored only if the witness has one of a later epoch.
func (e *Evidence) CheckWitnessAnswer(transactions [][]byte) *ir.Error {
	if err := e.checkStartRegistry(); err != nil {
		return err
	}
	var newestEpoch uint32
	var conflict *ir.Error
	for _, encoded := range transactions {
		switch decoded, _ := ir.DecodeTransaction(encoded); transaction := decoded.(type) {
		case *ir.RevisionTransaction:
			isInstalled := func(known []byte) bool { return bytes.Equal(known, transaction.Revision) }
			if !slices.ContainsFunc(e.block.Registry.Revisions(), isInstalled) {
				return ir.Errorf(ir.CodeUnavailable, "the revisions after %d are not final yet",
					e.block.Registry.Revision())
			}
		case *ir.CheckpointTransaction:
			epoch := transaction.Certificate.Epoch
			if epoch > newestEpoch {
				newestEpoch, conflict = epoch, nil
			}
			if epoch == newestEpoch && e.checkRollbackEvidence(transaction) == nil {
				conflict = ir.Errorf(ir.CodeRolledBack, "%s lacks the block at height %d, certified in key epoch %d",
					e.block.Ledger.Name, transaction.Checkpoint.Height, epoch)
			}
		}
	}
	return conflict
}

// checkStartRegistry fails if the revisions that the process started with contradict the installed ones. The
// ledger would otherwise ignore a restore that was signed from an outdated directory.
func (e *Evidence) checkStartRegistry() *ir.Error {
	if e.block.Registry.Supersedes(e.started) {
		return nil
	}
	started, installed := e.started.Revisions(), e.block.Registry.Revisions()
	for index := range min(len(started), len(installed)) {
		if !bytes.Equal(started[index], installed[index]) {
			return ir.Errorf(ir.CodeInvalidRevision,
				"revision %d in the leader's network directory differs from the one that %s has installed",
				index+1, e.block.Ledger.Name)
		}
	}
	return nil
}

var _ statemachine.Witnessed = (*Evidence)(nil)

// listMissingRevisions returns the revisions of current that a ledger at installedNumber needs. They start with the
// moves, which stop that ledger if its own revisions differ.
func listMissingRevisions(current *registry.Registry, installedNumber uint64) [][]byte {
	missing := current.Revisions()[min(installedNumber, current.Revision()):]
	return slices.Concat(current.ListMoves(installedNumber), missing)
}
