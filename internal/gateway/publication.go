package gateway

import (
	"github.com/fallowmere/hopgate/internal/linkquery"
	"github.com/fallowmere/hopgate/ir"
)

// witnessInterval is the least time from a published checkpoint to one that is published only for the witnesses.
const witnessInterval = ir.Second

// isBlockObserved counts only what clients observe, so that a witness's own block does not keep an idle network busy.
func (g *Gateway) isBlockObserved() bool {
	return g.current.hasClientTransaction || len(g.destination.ListDecisions()) > 0
}

// isWitnessDue reports whether the current block's checkpoint is published even without a batch.
func (g *Gateway) isWitnessDue() bool {
	return g.isBlockObserved() && g.block.Time.Sub(g.state.PublishedAt) >= witnessInterval
}

// countUnobservedBlock treats a revocation and a dispute as observed, so that the neighbours get a checkpoint that refutes
// the claims of the revoked keys, or the challenged ones.
func (g *Gateway) countUnobservedBlock(hasBatch bool) {
	next := g.current.nextRegistry
	hasRevocation := next != g.block.Registry && countRevokedEpochs(next) > countRevokedEpochs(g.block.Registry)
	if g.unobservedCount++; hasBatch || g.isBlockObserved() || g.block.IsIncarnationEnded || hasRevocation || g.current.hasDispute {
		g.unobservedCount = 0
	}
}

// GetHead implements linkquery.Server.
func (g *Gateway) GetHead() linkquery.Head {
	checkpoint, _ := g.history.GetCheckpoint(g.block.Height) // It is zero until a new incarnation has a block.
	return linkquery.Head{ObservedHeight: g.block.Height - g.unobservedCount, Checkpoint: checkpoint}
}
