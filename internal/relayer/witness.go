package relayer

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
)

// witnessInterval is the least time between two checkpoints that a sender's neighbours get to retain.
// Each costs every replica of every neighbour one certificate check.
const witnessInterval = time.Second

// witnessFeed brings a sender's newest certified checkpoint to its neighbours, whatever the links' protocols.
// After a rollback, the sender finds out from them that it lacks that block.
type witnessFeed struct {
	relayer *relayer
	// newest is nil before the first publication.
	newest      *ir.CheckpointTransaction
	isThrottled bool
}

func (f *witnessFeed) addPublication(publication linkquery.Publication) {
	f.newest = &ir.CheckpointTransaction{Checkpoint: publication.Checkpoint, Certificate: publication.Certificate}
	if !f.isThrottled {
		f.submitToAll()
	}
}

func (f *witnessFeed) listNeighbours() []ir.LedgerID {
	return f.relayer.host.Registry().ListNeighbours(f.newest.Checkpoint.Ledger)
}

func (f *witnessFeed) submitToAll() {
	submitted := f.newest
	for _, neighbour := range f.listNeighbours() {
		f.relayer.getReceiver(neighbour).ledger.Submit(submitted, nil)
	}
	f.isThrottled = true
	f.relayer.host.Env.After(witnessInterval, func() {
		f.isThrottled = false
		if f.newest != submitted {
			f.submitToAll()
		}
	})
}

// resubmit repeats the newest checkpoint to a new leader. A neighbour may have lost it with the previous
// leader, and the sender itself in a rollback.
func (f *witnessFeed) resubmit(to *agent.Ledger) {
	if f.newest != nil && (to.ID == f.newest.Checkpoint.Ledger || slices.Contains(f.listNeighbours(), to.ID)) {
		to.Submit(f.newest, nil)
	}
}
