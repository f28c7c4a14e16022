package admission

import (
	"cmp"

	"github.com/fallowmere/hopgate/ir"
)

// witnessedCheckpoints has the newest admitted checkpoint of each neighbour, by epoch and then height.
type witnessedCheckpoints map[ir.LedgerID]*ir.CheckpointTransaction

func (w witnessedCheckpoints) admitCheckpoint(certified *ir.CheckpointTransaction) *ir.Error {
	if newest := w[certified.Checkpoint.Ledger]; newest != nil && cmp.Or(
		cmp.Compare(certified.Certificate.Epoch, newest.Certificate.Epoch),
		cmp.Compare(certified.Checkpoint.Height, newest.Checkpoint.Height)) <= 0 {
		return ir.Errorf(ir.CodeDuplicateBatch, "height %d is admitted already", newest.Checkpoint.Height)
	}
	w[certified.Checkpoint.Ledger] = certified
	return nil
}

// GetWitnessed implements statemachine.Admitter.
func (a *Admitter) GetWitnessed(neighbour ir.LedgerID) []byte {
	if newest := a.witnessed[neighbour]; newest != nil {
		return newest.Encode()
	}
	return nil
}
