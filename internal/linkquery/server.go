// Package linkquery is what agents ask of a ledger's gateway, and what it publishes to them.
package linkquery

import (
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Inbound is the receiver's progress on a link.
type Inbound struct {
	// Final is the sequence of the last batch that a final block consumed. It can be certified.
	Final uint64
	// Admitted is the sequence of the last batch that this leader admitted; at least Final. The
	// leader admits only Admitted + 1. It falls back if a block refuses a batch or the leader changes.
	Admitted uint64
}

// Outbox is the batches of a link with sequences in [First, Next).
type Outbox struct {
	Link        ir.LinkID
	First, Next uint64
}

// Server is the gateway's side of the queries.
type Server interface {
	// GetRegistry returns the registry in force.
	GetRegistry() *registry.Registry
	// GetInbound returns the progress of a link into this ledger.
	GetInbound(link ir.LinkID) Inbound
	// ListOutboxes returns the outboxes that are not empty, those of settlement links included.
	ListOutboxes() []Outbox
	// ReadBatch returns an encoded ir.Delivery without evidence, or nil outside the outbox.
	ReadBatch(link ir.LinkID, sequence uint64) []byte
	// IsBatchCold reports whether ReadBatch may wait for the disk for this batch alone.
	IsBatchCold(link ir.LinkID, sequence uint64) bool
	// PrefetchBatches starts to load count batches from the sequence first on, for ReadBatch.
	PrefetchBatches(link ir.LinkID, first, count uint64)
	// GetCheckpoint returns the checkpoint at height. It fails with CodePruned if every batch and
	// outcome of that height is released, and with CodeUnavailable above the last final height.
	GetCheckpoint(height uint64) (ir.Checkpoint, *ir.Error)
	// NeedsHistorySearch reports whether GetCheckpoint may bisect the history for height. No outbox has its batches.
	NeedsHistorySearch(height uint64) bool
	// CheckRollback fails while the ledger is stopped because it lost final blocks.
	CheckRollback() *ir.Error
	// ListPendingSources returns the ledgers whose stream ends this ledger needs after its restore.
	ListPendingSources() []ir.LedgerID
	// GetStreamEnds returns the statement for a restored destination, or zero.
	GetStreamEnds(destination ir.LedgerID) ir.StreamEnds
	// GetHead returns what the ledger's witnesses should retain.
	GetHead() Head
	// ListWitnessedCheckpoints returns the encoded ir.CheckpointTransactions of neighbour, the newest first.
	ListWitnessedCheckpoints(neighbour ir.LedgerID) [][]byte
	// QueryProtocol calls protocol.Protocol.Query for a link into this ledger.
	QueryProtocol(link ir.LinkID, request []byte) ([]byte, *ir.Error)
}
