// Package restore owns what the start of a ledger's incarnation leaves to do: the sources and owners that it waits for,
// the ranges with an unknown outcome, and the refusal of what a lost block may have applied.
package restore

import (
	"maps"
	"slices"

	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// State is what the start of the ledger's current incarnation left to do and to report.
type State struct {
	// Time is 0 in incarnation 0.
	Time ir.Time
	// IsScoped is set by a restore under rules version 4, after which no date admits a write. The next three fields are 0 then.
	IsScoped bool `json:",omitempty"`
	// MaxWallTime is the wall clocks' time at the restore if block time was behind them, or else 0. The lost
	// blocks may have accepted that step.
	MaxWallTime ir.Time `json:",omitempty"`
	// WallTime is MaxWallTime, or less while the clocks contradict it.
	WallTime ir.Time `json:",omitempty"`
	// SteppedTime is Time plus the forward steps of block time since then, or 0 if there was none.
	SteppedTime ir.Time `json:",omitempty"`
	// CursorOffset is added to the queue indices of each app.CursorProvider.
	CursorOffset uint64
	// LogOffset is added to the indices of the event log, the history and the refusal log outside this package.
	LogOffset uint64 `json:",omitempty"`
	// AwaitsArchive is set from a restore without an archive cursor until one is set or removed.
	AwaitsArchive bool `json:",omitempty"`
	// PendingSources are the ledgers whose ir.StreamEnds have not arrived. None of their messages is decided.
	PendingSources []ir.LedgerID
	// UnknownRanges includes those of earlier restores.
	UnknownRanges []inspect.SequenceRange
	Unreconciled  unreconciledOwners `json:",omitzero"`
	// ClientKeys maps each client to its key at a restore with IsScoped. No lost block has a signature of a later key.
	ClientKeys map[string]ir.PublicKey `json:",omitempty"`
}

// Tracker changes a State, and tells the other parts what the last restore means for them.
type Tracker struct {
	block    *block.Context
	state    *State
	restarts *[]Restart
}

// NewTracker returns the Tracker of state and restarts.
func NewTracker(context *block.Context, state *State, restarts *[]Restart) *Tracker {
	return &Tracker{block: context, state: state, restarts: restarts}
}

// EndIncarnation records that next restores this ledger, in a block with clockLag. The lost blocks cannot have had
// messages from ledgers that are added after next.
func (t *Tracker) EndIncarnation(next *registry.Registry, clockLag ir.Duration) {
	id := t.block.LedgerID
	t.state.Time, t.state.PendingSources = t.block.Time, nil
	t.state.IsScoped = next.GetLedger(id).HasRulesV4()
	t.state.resetMaxLostTime(next.GetLedger(id), clockLag)
	for _, source := range next.Records().Ledgers {
		if source.ID != id {
			t.state.PendingSources = append(t.state.PendingSources, source.ID)
		}
	}
	t.state.Unreconciled = newUnreconciledOwners(next)
	if t.state.IsScoped {
		t.state.ClientKeys = map[string]ir.PublicKey{}
		for _, client := range next.Records().Clients {
			t.state.ClientKeys[client.Name] = client.Key
		}
	}
}

// StartIncarnation renumbers the applications' queues and the logs, so that a reader's cursor into the lost blocks is
// reported as pruned.
func (t *Tracker) StartIncarnation(hasArchiveCursor bool) {
	t.state.CursorOffset = t.block.Ledger.Incarnation.GetOffset()
	if t.block.HasRulesV3() {
		t.state.LogOffset, t.state.AwaitsArchive = t.state.CursorOffset, !hasArchiveCursor
	}
}

// GetTime returns the block time of the last restore, or 0.
func (t *Tracker) GetTime() ir.Time { return t.state.Time }

// GetLogOffset returns what the indices of the logs exceed the stored ones by.
func (t *Tracker) GetLogOffset() uint64 { return t.state.LogOffset }

// AddLogOffset returns log with the indices that its readers see.
func (r *State) AddLogOffset(log statemachine.Queue) statemachine.Queue {
	return persist.OffsetQueue{Queue: log, Offset: &r.LogOffset}
}

// AddLogOffset is that of the state.
func (t *Tracker) AddLogOffset(log statemachine.Queue) statemachine.Queue {
	return t.state.AddLogOffset(log)
}

// AddCursorOffset returns the queue of an app.CursorProvider with the indices that the application sees.
func (t *Tracker) AddCursorOffset(queue statemachine.Queue) statemachine.Queue {
	return persist.OffsetQueue{Queue: queue, Offset: &t.state.CursorOffset}
}

// AwaitsArchive reports whether no archive cursor was set or removed since a restore without one.
func (t *Tracker) AwaitsArchive() bool { return t.state.AwaitsArchive }

// EndArchiveWait clears AwaitsArchive.
func (t *Tracker) EndArchiveWait() { t.state.AwaitsArchive = false }

// Describe returns the last restore for an overview.
func (t *Tracker) Describe() inspect.Restore {
	described := inspect.Restore{
		Incarnation: t.block.Ledger.Incarnation, Time: t.state.getMaxLostTime(),
		PendingSources: t.ListPendingSources(), UnknownRanges: slices.Clone(t.state.UnknownRanges),
		UnreconciledOwners: slices.Sorted(maps.Keys(t.state.Unreconciled.Channels)),
	}
	if t.state.IsScoped {
		described.UnreconciledKeyClients = slices.Sorted(maps.Keys(t.state.Unreconciled.Keys))
	}
	return described
}
