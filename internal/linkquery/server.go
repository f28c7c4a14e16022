// Package linkquery is what agents ask of a ledger's gateway, and what it publishes to them.
package linkquery

import (
	"github.com/fallowmere/hopgate/internal/pacing"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Inbound is the receiver's progress on a sublink.
type Inbound struct {
	// Final is the sequence of the last batch that a final block consumed. It can be certified.
	Final uint64
	// Admitted is the sequence of the last batch that this leader admitted; at least Final. The
	// leader admits only Admitted + 1. It falls back if a block refuses a batch or the leader changes.
	Admitted uint64
	// Allowance is how fast the leader takes further batches.
	Allowance pacing.Allowance
}

// Outbox is the batches of a sublink with sequences in [First, Next).
type Outbox struct {
	Sublink     ir.SublinkID
	First, Next uint64
}

// Server is a leader's side of the queries. Its own methods also see the pending transactions.
type Server interface {
	FinalState
	// GetInbound returns the progress of a sublink into this ledger.
	GetInbound(sublink ir.SublinkID) Inbound
	// QueryProtocol calls protocol.Protocol.Query for a link into this ledger.
	QueryProtocol(link ir.LinkID, request []byte) ([]byte, *ir.Error)
}

// FinalState answers the queries about final state.
type FinalState interface {
	// GetRegistry returns the registry in force.
	GetRegistry() *registry.Registry
	// ListOutboxes returns the outboxes that are not empty, those of settlement links included.
	ListOutboxes() []Outbox
	// ReadBatch returns an encoded ir.Delivery without evidence, or nil outside the outbox.
	ReadBatch(sublink ir.SublinkID, sequence uint64) []byte
	// IsBatchCold reports whether ReadBatch may wait for the disk for this batch alone.
	IsBatchCold(sublink ir.SublinkID, sequence uint64) bool
	// PrefetchBatches starts to load count batches from the sequence first on, for ReadBatch.
	PrefetchBatches(sublink ir.SublinkID, first, count uint64)
	// GetCheckpoint returns the checkpoint at height. It fails with CodePruned if every batch and
	// outcome of that height is released, and with CodeUnavailable above the last final height.
	GetCheckpoint(height uint64) (ir.Checkpoint, *ir.Error)
	// CheckRollback fails while the ledger is stopped because it lost final blocks.
	CheckRollback() *ir.Error
	// ListPendingSources returns the ledgers whose stream ends this ledger needs after its restore.
	ListPendingSources() []ir.LedgerID
	// GetStreamEnds returns the statement for a restored destination, or zero.
	GetStreamEnds(destination ir.LedgerID) ir.StreamEnds
}
