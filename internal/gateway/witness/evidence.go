// Package witness owns the evidence of rollbacks: what a ledger retains about its neighbours, and what stops it when
// its own chain lacks a block.
package witness

import (
	"github.com/fallowmere/hopgate/internal/gateway/block"
	"github.com/fallowmere/hopgate/internal/gateway/history"
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/restore"
	"github.com/fallowmere/hopgate/internal/gateway/source"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
	"github.com/fallowmere/hopgate/registry"
)

// State is the saved state of an Evidence. The names of its fields, and of theirs, are a disk format.
type State struct {
	Witness    retainedCheckpoints
	Statements acceptedStatements `json:",omitzero"`
	// Rollbacks is empty unless the ledger is stopped.
	Rollbacks []rollbackEvidence
	Dismissed dismissedEvidence `json:",omitzero"`
	// IsSuperseded stops the ledger: it has a revision that a move of the sequencer has omitted.
	IsSuperseded bool `json:",omitzero"`
}

// admittedEvidence is the leader's view of the evidence that is in its log but not applied. Apply never reads it.
type admittedEvidence struct {
	// witness has the neighbours' admitted checkpoints.
	witness retainedCheckpoints
	// statements has those of the admitted link transactions. It lacks one of the pending block at undecodedHeight,
	// which needs a revision that a replay had not reached.
	statements      acceptedStatements
	undecodedHeight uint64
	// blockTimes has the times of the blocks that were in the log when the view was built, by height.
	blockTimes map[uint64]ir.Time
	// offeredCertificates has the late certificates that this leader has included.
	offeredCertificates []string
}

// Chain is the parts against which an Evidence checks a statement about this ledger. It only reads them.
type Chain struct {
	History *history.Log
	Links   *links.Table
	Source  *source.Source
}

// Evidence implements statemachine.Witnessed.
type Evidence struct {
	block   *block.Context
	restore *restore.Tracker
	chain   Chain
	// started is the registry that the process started with.
	started *registry.Registry
	// previewed has the revisions of PreviewRevisions, or is nil.
	previewed *registry.Registry
	state     *State
	admission admittedEvidence
}

// NewEvidence returns the Evidence of state, in a process that started with the registry started.
func NewEvidence(
	context *block.Context, tracker *restore.Tracker, chain Chain, started *registry.Registry, state *State,
) *Evidence {
	return &Evidence{block: context, restore: tracker, chain: chain, started: started, state: state}
}

// Transaction is a transaction whose evidence is verified, with what its verification has computed.
type Transaction struct {
	Decoded ir.Transaction
	// Checkpoint is that of an ir.Delivery, and LinkChange the body of an ir.ProtocolTransaction.
	Checkpoint ir.Checkpoint
	LinkChange protocol.Transaction
}

// ApplyStatement retains the statement of an applied transaction, if it has one.
func (e *Evidence) ApplyStatement(verified *Transaction) {
	if e.block.HasRulesV3() {
		e.retainStatement(&e.state.Statements, verified, e.block.Time)
	}
}

// ClearAdmitted forgets the evidence of all pending blocks.
func (e *Evidence) ClearAdmitted() { e.admission = admittedEvidence{} }

// AdmitStatement is ApplyStatement for a transaction that was admitted at now.
func (e *Evidence) AdmitStatement(verified *Transaction, now ir.Time) {
	e.retainStatement(&e.admission.statements, verified, now)
}

// AddPendingCheckpoint is AdmitCheckpoint for one that is in the log already.
func (e *Evidence) AddPendingCheckpoint(certified *ir.CheckpointTransaction) {
	_ = e.admission.witness.retainCheckpoint(certified) // a refusal means that a newer one is retained
}

// MarkUndecoded records that the pending block at height has a transaction whose statement is unknown.
func (e *Evidence) MarkUndecoded(height uint64) { e.admission.undecodedHeight = height }

// MarkSuperseded stops the ledger: it has a revision that a move of the sequencer has omitted.
func (e *Evidence) MarkSuperseded() { e.state.IsSuperseded = true }
