package relayer

import (
	"slices"
	"time"

	"github.com/fallowmere/hopgate/internal/agent"
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
)

const (
	// witnessInterval is the time between two checkpoints that a busy sender's neighbours get to retain.
	// Each costs every replica of every neighbour one certificate check.
	witnessInterval = time.Second
	// The primary relayer and each standby poll the sender's head at these numbers of ticks.
	primaryHeadTickCount, standbyHeadTickCount = 2, 10
)

// witnessFeed brings a sender's newest certified checkpoint to its neighbours, whatever the links' protocols.
// After a rollback, the sender finds out from them that it lacks that block.
type witnessFeed struct {
	relayer *relayer
	ledger  *agent.Ledger
	// newest is nil before the first publication.
	newest      *ir.CheckpointTransaction
	isThrottled bool
	// neighbours is emptied for each new leader of the sender.
	neighbours map[ir.LedgerID]*fedNeighbour
	// observedHeight is from the last poll of the head.
	observedHeight          uint64
	isPolling, isCertifying bool
}

// fedNeighbour gets no checkpoint until the sender's leader has been shown those that it retains. They may be of
// lost blocks, and new ones would evict them.
type fedNeighbour struct {
	isCompared, isReading bool
	// retained is the neighbour's newest checkpoint at the last read.
	submitted, retained *ir.CheckpointTransaction
}

func newWitnessFeed(r *relayer, sender *agent.Ledger) *witnessFeed {
	created := &witnessFeed{relayer: r, ledger: sender, neighbours: map[ir.LedgerID]*fedNeighbour{}}
	// The checkpoints of all senders then share one socket write per neighbour.
	r.host.Repeat(witnessInterval, created.endThrottle)
	return created
}

func (f *witnessFeed) addPublication(publication linkquery.Publication) {
	f.newest = &ir.CheckpointTransaction{Checkpoint: publication.Checkpoint, Certificate: publication.Certificate}
	f.submitToAll()
}

// listNeighbours returns the receivers of the links that the relayer serves.
func (f *witnessFeed) listNeighbours() (neighbours []ir.LedgerID) {
	for _, profile := range f.relayer.host.Registry().GetOutbound(f.ledger.ID) {
		if !profile.Link.Removed && slices.Contains(profile.GetRelayers(), f.relayer.host.Env.Name()) && !slices.Contains(neighbours, profile.To.ID) {
			neighbours = append(neighbours, profile.To.ID)
		}
	}
	return neighbours
}

func (f *witnessFeed) submitToAll() {
	if f.isThrottled || f.newest == nil {
		return
	}
	for _, id := range f.listNeighbours() {
		f.isThrottled = f.submitTo(id) || f.isThrottled
	}
}

// endThrottle runs once per witnessInterval.
func (f *witnessFeed) endThrottle() {
	if f.isThrottled {
		f.isThrottled = false
		f.submitToAll()
	}
}

func (f *witnessFeed) getNeighbour(id ir.LedgerID) *fedNeighbour {
	if f.neighbours[id] == nil {
		f.neighbours[id] = &fedNeighbour{}
	}
	return f.neighbours[id]
}

// compareAgain follows batches that another relayer has brought to the neighbour with id. They may be of lost blocks.
func (f *witnessFeed) compareAgain(id ir.LedgerID) {
	neighbour := f.getNeighbour(id)
	neighbour.isCompared, neighbour.submitted = false, nil
}

// submitTo reports whether the neighbour with id lacked the newest checkpoint.
func (f *witnessFeed) submitTo(id ir.LedgerID) bool {
	switch neighbour := f.getNeighbour(id); {
	case neighbour.submitted == f.newest:
		return false
	case neighbour.isCompared:
		neighbour.submitted = f.newest
		f.relayer.getReceiver(id).ledger.Submit(f.newest, func(err *ir.Error) {
			if err.Code == ir.CodeUnknownEpoch || err.Code == ir.CodeOverloaded {
				neighbour.submitted = nil // The next poll repeats it.
			}
		})
	default:
		f.readNeighbour(id, func(retained []*ir.CheckpointTransaction) {
			for _, certified := range retained {
				if f.hasValidKeys(certified) {
					f.ledger.Submit(certified, nil)
				}
			}
			neighbour.isCompared = true
			f.submitTo(id)
		})
	}
	return true
}

// readNeighbour passes done the checkpoints that the neighbour with id retains, unless the request fails or another is
// in progress. A malformed answer counts as an empty one.
func (f *witnessFeed) readNeighbour(id ir.LedgerID, done func(retained []*ir.CheckpointTransaction)) {
	neighbour, witness := f.getNeighbour(id), f.relayer.getReceiver(id).ledger
	if neighbour.isReading {
		return
	}
	neighbour.isReading = true
	witness.ListWitnessedCheckpoints(f.ledger.ID, func(retained []*ir.CheckpointTransaction, err *ir.Error) {
		if neighbour.isReading = false; len(retained) > 0 {
			neighbour.retained = retained[0]
		}
		if err == nil || err.Code == ir.CodeMalformed {
			done(retained)
		}
	})
}

// hasValidKeys is false if the sender would only log a refusal of certified.
func (f *witnessFeed) hasValidKeys(certified *ir.CheckpointTransaction) bool {
	epoch := f.relayer.host.Registry().GetValidators(f.ledger.ID).GetEpoch(certified.Certificate.Epoch)
	return epoch == nil || !epoch.Revoked && (epoch.ValidUntil == 0 || f.ledger.GetBlockTime() <= epoch.ValidUntil)
}

// resubmit repeats the newest checkpoint to a new leader. A neighbour may have lost it with the previous
// leader, and the sender itself in a rollback.
func (f *witnessFeed) resubmit(to *agent.Ledger) {
	if to == f.ledger {
		clear(f.neighbours)
	} else if neighbour := f.neighbours[to.ID]; neighbour != nil {
		neighbour.submitted = nil
	}
	switch {
	case f.newest == nil:
	case to == f.ledger:
		to.Submit(f.newest, nil)
	case slices.Contains(f.listNeighbours(), to.ID):
		f.submitTo(to.ID)
	}
}

// pollHead finds the neighbours whose newest checkpoint is outdated. An idle ledger publishes nothing, so its witnesses
// would otherwise lack its last blocks, or have only evidence of revoked keys.
func (f *witnessFeed) pollHead() {
	f.submitToAll() // A revision may have added a neighbour.
	if f.isPolling {
		return
	}
	f.isPolling = true
	f.ledger.GetHead(func(head linkquery.Head, _ *ir.Error) {
		// The height of the previous poll has had time for its publication.
		minHeight := f.observedHeight
		f.observedHeight, f.isPolling = head.ObservedHeight, false
		if minHeight == 0 || head.Checkpoint.Height == 0 || f.isCurrent(f.newest, minHeight) {
			return
		}
		for _, id := range f.listNeighbours() {
			if neighbour := f.getNeighbour(id); !f.isCurrent(neighbour.retained, minHeight) {
				f.readNeighbour(id, func([]*ir.CheckpointTransaction) {
					if !f.isCurrent(neighbour.retained, minHeight) && !f.isCurrent(f.newest, minHeight) {
						f.certifyCheckpoint(head.Checkpoint)
					}
				})
			}
		}
	})
}

// isCurrent reports whether certified, which may be nil, is at or above minHeight and of the sender's active epoch.
func (f *witnessFeed) isCurrent(certified *ir.CheckpointTransaction, minHeight uint64) bool {
	return certified != nil && certified.Checkpoint.Height >= minHeight &&
		certified.Certificate.Epoch >= f.relayer.host.Registry().GetValidators(f.ledger.ID).Active
}

func (f *witnessFeed) certifyCheckpoint(checkpoint ir.Checkpoint) {
	if f.isCertifying {
		return
	}
	previous := f.newest
	f.isCertifying = true
	f.ledger.Certify(checkpoint, func(certificate ir.Quorum, err *ir.Error) {
		if f.isCertifying = false; err == nil && f.newest == previous {
			f.addPublication(linkquery.Publication{Checkpoint: checkpoint, Certificate: certificate})
		}
	})
}
