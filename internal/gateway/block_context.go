package gateway

import (
	"github.com/fallowmere/hopgate/event"
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// blockContext is what all parts of a gateway share: the registry in force, the store, and the block that is
// being applied with its budget. A part has its own state besides, and reaches others only through its fields.
type blockContext struct {
	network      ir.Hash
	store        statemachine.Store
	applications map[string]*application

	// registry is in force for the next block. ledger and limits are from it.
	registry *registry.Registry
	ledger   *registry.Ledger
	limits   registry.Limits

	head  *stateHead
	block block
	work  workMeter
	// record is reused to encode what a queue copies at once.
	record   []byte
	payloads payloadAppender
}

// stateHead is the part of the state that all parts read.
type stateHead struct {
	Version int
	Ledger  ir.LedgerID
	// Height and Time are of the last applied block, or of the one that is being applied.
	Height uint64
	Time   ir.Time
	Totals inspect.Totals
}

func (c *blockContext) emit(entry *event.Event) {
	c.block.events = entry.Append(c.block.events)
	c.block.eventCount++
}
