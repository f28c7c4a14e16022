// Package producers applies each client transaction once and within its client's budgets. It owns the producers'
// sequences, stored responses and channel fences. Its caller runs the operations.
package producers

import (
	"github.com/fallowmere/hopgate/internal/arena"
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/internal/share"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// State is the saved state of a Table. The names of its fields, and of theirs, are a disk format.
type State struct {
	ProducerCount uint64
}

// ClientShares is each owner's part of the limits that a Table enforces. The names of its fields are a disk format.
type ClientShares struct {
	// Producers counts producers, and Responses the bytes of their stored responses.
	Producers, Responses share.Quota `json:",omitzero"`
	// ExtraWork divides extraWorkRate.
	ExtraWork quota.SharedRate `json:",omitzero"`
}

// Table is a ledger's records of its clients' producers.
type Table struct {
	block   *block.Context
	restore *restore.Tracker
	state   *State
	shares  *ClientShares
	// expiries has each producer's key after the time at which it may be forgotten.
	expiries statemachine.Queue
	filter   keyFilter
	results  arena.Arena[ir.OperationResult]
}

// Open returns the Table in the store of context.
func Open(context *block.Context, tracker *restore.Tracker, state *State, shares *ClientShares) *Table {
	return &Table{block: context, restore: tracker, state: state, shares: shares, expiries: context.Store.Queue("producers")}
}

// GetLastSequence returns the last applied sequence of the producer with key, which is that of transaction.
func (t *Table) GetLastSequence(key []byte, transaction *ir.ClientTransaction) uint64 {
	return t.loadProducer(key, transaction).last
}
