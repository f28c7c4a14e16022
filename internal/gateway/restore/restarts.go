package restore

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/ir"
)

// maxRestartCount bounds the restarts that a ledger remembers.
const maxRestartCount = 64

// Restart is a block of a leader that waited for its witnesses. Block time never decreases, so a checkpoint
// at or above Height and before Time is of a lost block, even after the ledger has pruned its own.
type Restart struct {
	Height uint64
	Time   ir.Time
	// PreviousTime is the time of the block before it, or 0 for the first block and one that activates rules version 3.
	PreviousTime ir.Time `json:",omitzero"`
	// WitnessTimes has the times of the checkpoints that the ledger retained before it, for the witnesses that accept its
	// claims. It is nil before rules version 5.
	WitnessTimes map[ir.LedgerID]ir.Time `json:",omitzero"`
}

// ContradictsRestart reports whether a restart shows that checkpoint is of a lost block.
func (t *Tracker) ContradictsRestart(checkpoint ir.Checkpoint) bool {
	return slices.ContainsFunc(*t.restarts, func(restart Restart) bool {
		return checkpoint.Height >= restart.Height && checkpoint.Time < restart.Time
	})
}

// RecordRestart records that the current block, which follows one at previousTime, is a Restart.
func (t *Tracker) RecordRestart(previousTime ir.Time, witnessTimes map[ir.LedgerID]ir.Time) {
	added := Restart{Height: t.block.Height, Time: t.block.Time, PreviousTime: previousTime, WitnessTimes: witnessTimes}
	*t.restarts = collections.AppendBounded(*t.restarts, added, maxRestartCount)
}

// ListRestarts returns the remembered restarts, oldest first. Callers must not modify them.
func (t *Tracker) ListRestarts() []Restart { return *t.restarts }

// GetLastRestartTime returns the block time of the last restart, or 0.
func (t *Tracker) GetLastRestartTime() ir.Time {
	if count := len(*t.restarts); count > 0 {
		return (*t.restarts)[count-1].Time
	}
	return 0
}
