package relayer

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
)

// A retained checkpoint costs every replica of the neighbour one certificate check. So while the sender
// publishes, a round serves only the next of witnessGroupCount groups of neighbours, and each neighbour's
// checkpoints stay closer together than the gateway's minGapDuration. A round without a new checkpoint,
// which follows every crash of the sender, serves all neighbours.
const (
	witnessInterval     = time.Second
	witnessGroupCount   = 3
	minWitnessGroupSize = 2
)

// witnessFeed brings a sender's newest certified checkpoint to its neighbours, whatever the links' protocols.
// After a rollback, the sender finds out from them that it lacks that block.
type witnessFeed struct {
	relayer *relayer
	// newest is nil before the first publication, and lastRound is its value in the last round.
	newest, lastRound *ir.CheckpointTransaction
	// submitted has each neighbour's last checkpoint.
	submitted   map[ir.LedgerID]*ir.CheckpointTransaction
	roundCount  int
	isScheduled bool
}

func newWitnessFeed(r *relayer) witnessFeed {
	return witnessFeed{relayer: r, submitted: map[ir.LedgerID]*ir.CheckpointTransaction{}}
}

func (f *witnessFeed) addPublication(publication linkquery.Publication) {
	f.newest = &ir.CheckpointTransaction{Checkpoint: publication.Checkpoint, Certificate: publication.Certificate}
	if !f.isScheduled {
		f.runRound(1)
	}
}

func (f *witnessFeed) listNeighbours() []ir.LedgerID {
	return f.relayer.host.Registry().ListNeighbours(f.newest.Checkpoint.Ledger)
}

// runRound serves one of up to maxGroupCount groups. Rounds continue until every neighbour has newest.
func (f *witnessFeed) runRound(maxGroupCount int) {
	neighbours := f.listNeighbours()
	groupCount := max(min(len(neighbours)/minWitnessGroupSize, maxGroupCount), 1)
	f.roundCount++
	f.lastRound, f.isScheduled = f.newest, false
	for index, neighbour := range neighbours {
		if f.submitted[neighbour] == f.newest {
			continue
		}
		f.isScheduled = true
		if index%groupCount == f.roundCount%groupCount {
			f.submitted[neighbour] = f.newest
			f.submitNewest(f.relayer.getReceiver(neighbour).ledger)
		}
	}
	if f.isScheduled {
		f.relayer.host.Env.After(witnessInterval, f.runNextRound)
	}
}

func (f *witnessFeed) runNextRound() {
	if f.newest == f.lastRound {
		f.runRound(1)
	} else {
		f.runRound(witnessGroupCount)
	}
}

// submitNewest repeats a checkpoint whose keys the ledger does not know yet, because no later one may follow.
func (f *witnessFeed) submitNewest(to *agent.Ledger) {
	submitted := f.newest
	to.Submit(submitted, func(refusal *ir.Error) {
		if refusal.Code != ir.CodeUnknownEpoch {
			return
		}
		f.relayer.host.Env.After(witnessInterval, func() {
			if f.newest == submitted {
				f.submitNewest(to)
			}
		})
	})
}

// resubmit repeats the newest checkpoint to a new leader. A neighbour may have lost it with the previous
// leader, and the sender itself in a rollback.
func (f *witnessFeed) resubmit(to *agent.Ledger) {
	if f.newest != nil && (to.ID == f.newest.Checkpoint.Ledger || slices.Contains(f.listNeighbours(), to.ID)) {
		f.submitNewest(to)
	}
}
