package witness

import (
	"slices"

	"github.com/fallowmere/hopgate/ir"
)

// AddPendingBlock records a block that is in the log and not applied.
func (e *Evidence) AddPendingBlock(height uint64, blockTime ir.Time) {
	if e.admission.blockTimes == nil {
		e.admission.blockTimes = map[uint64]ir.Time{}
	}
	e.admission.blockTimes[height] = blockTime
}

// isPending reports whether a block of AddPendingBlock has the height and the time of checkpoint, which identify it.
func (e *Evidence) isPending(checkpoint ir.Checkpoint) bool {
	blockTime, exists := e.admission.blockTimes[checkpoint.Height%ir.IncarnationSpan]
	return exists && blockTime == checkpoint.Time && checkpoint.GetIncarnation() == e.block.Ledger.Incarnation
}

// OmitPendingEvidence implements statemachine.Witnessed.
func (e *Evidence) OmitPendingEvidence(transactions, statements [][]byte) (_, _ [][]byte) {
	isTransactionPending := func(encoded []byte) bool {
		decoded, _ := ir.DecodeTransaction(encoded)
		certified, isCheckpoint := decoded.(*ir.CheckpointTransaction)
		return isCheckpoint && e.isPending(certified.Checkpoint)
	}
	mayBePending := func(element []byte) bool {
		encoded, _ := splitStatement(element)
		decoded, err := ir.DecodeStatement(encoded)
		if checkpoint, isCheckpoint := decoded.(ir.Checkpoint); isCheckpoint {
			return e.isPending(checkpoint)
		}
		return err == nil && len(e.admission.blockTimes) > 0 // Only Apply shows which block has a cursor or a stream's end.
	}
	return slices.DeleteFunc(slices.Clone(transactions), isTransactionPending), slices.DeleteFunc(slices.Clone(statements), mayBePending)
}
