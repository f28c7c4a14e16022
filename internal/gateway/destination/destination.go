// Package destination gives each message that ends at a ledger its one verdict. It owns the replay state, the order
// of channels, the waiting messages, the stored results and the acknowledgements.
package destination

import (
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/apphost"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/collections"
	"github.com/fallowmere/hopgate/internal/gateway/history"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/ir"
)

// State is the saved state of a Destination. The names of its fields, and of theirs, are a disk format.
type State struct {
	InStreams []*inStream
	// Draining lists the keys of the channelV1 records whose waiting messages may be decidable.
	Draining [][]byte
	// EarlyBytes has, per source, the size of the messages that wait for a predecessor.
	EarlyBytes map[ir.LedgerID]*share.Quota
}

// Destination is a ledger's side of the streams that end at it.
type Destination struct {
	block   *block.Context
	restore *restore.Tracker
	links   *links.Table
	history *history.Log
	host    *apphost.Host
	state   *State
	// inStreams indexes state.
	inStreams collections.StreamIndex[inStream]
	// acknowledgementsDueAt is at or before the DueAt of every pending acknowledgement.
	acknowledgementsDueAt ir.Time
	// mayHaveReady is set while any stream has Waiting.Ready messages, so that most blocks visit no idle stream.
	mayHaveReady bool

	// historyErr is the argument of StartBlock.
	historyErr *ir.Error
	// decisions are those of the current block.
	decisions []ir.Decision
	// decidingStreams are the streams of decisions.
	decidingStreams []*inStream
	// earlyCount is the number of messages that the block has stored for a predecessor.
	earlyCount int
}

// Open returns the Destination of state.
func Open(
	context *block.Context, tracker *restore.Tracker, table *links.Table, log *history.Log, host *apphost.Host,
	state *State,
) *Destination {
	d := &Destination{
		block: context, restore: tracker, links: table, history: log, host: host, state: state,
		mayHaveReady: true,
	}
	for _, stream := range d.state.InStreams {
		d.attachInStream(stream)
	}
	return d
}

// StartBlock precedes a block's transactions. Unless historyErr is nil, it refuses each undecided attempt of the block.
func (d *Destination) StartBlock(historyErr *ir.Error) { d.historyErr, d.earlyCount = historyErr, 0 }

// ListDecisions returns the decisions of the current block, which are valid until FinishBlock.
func (d *Destination) ListDecisions() []ir.Decision { return d.decisions }

// FinishBlock releases the block's decisions.
func (d *Destination) FinishBlock() { d.decisions = collections.ResetSlice(d.decisions) }

// HasPendingWork reports whether waiting messages need another block at once.
func (d *Destination) HasPendingWork() bool {
	return len(d.state.Draining) > 0 || d.hasReady()
}

func (d *Destination) hasReady() bool {
	return d.mayHaveReady &&
		slices.ContainsFunc(d.state.InStreams, func(stream *inStream) bool { return !stream.Waiting.Ready.IsEmpty() })
}

// GetNextWake returns when the next acknowledgement is due, or ir.Never.
func (d *Destination) GetNextWake() ir.Time {
	wake := ir.Never
	for _, stream := range d.state.InStreams {
		for _, pending := range stream.Pending {
			wake = min(wake, pending.DueAt)
		}
	}
	return wake
}

// RecheckWaiting schedules every waiting message, after a revision that may have made it invalid.
func (d *Destination) RecheckWaiting() {
	for _, stream := range d.state.InStreams {
		d.recheckWaiting(stream)
	}
}
