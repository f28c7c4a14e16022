package gateway

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// HasRulesV4 implements statemachine.Machine.
func (g *Gateway) HasRulesV4() bool { return g.block.HasRulesV4() }

// HasRulesV5 implements statemachine.Machine.
func (g *Gateway) HasRulesV5() bool { return g.block.HasRulesV5() }

// GetValidators implements statemachine.Machine.
func (g *Gateway) GetValidators() statemachine.Validators {
	keySet := g.block.Registry.GetValidators(g.block.LedgerID)
	epoch := keySet.GetEpoch(keySet.Active)
	return statemachine.Validators{Epoch: keySet.Active, Keys: epoch.Keys, Threshold: epoch.Threshold}
}

// Endorse implements statemachine.Machine.
func (g *Gateway) Endorse(encoded []byte) (ir.Hash, bool) {
	statement, err := ir.DecodeStatement(encoded)
	isTrue := false
	if err == nil && !g.witness.IsStopped() {
		switch claimed := statement.(type) {
		case ir.Checkpoint:
			checkpoint, err := g.history.GetCheckpoint(claimed.Height)
			isTrue = err == nil && checkpoint == claimed
		case ir.Cursor:
			isTrue = g.links.IsCursorTrue(claimed)
		case ir.OutboxStart:
			first, hasOutbox := g.links.GetOutboxStart(claimed.Link)
			isTrue = hasOutbox && claimed.Sequence <= first
		case ir.StreamEnds:
			isTrue = g.source.AreStreamEndsTrue(claimed.Destination, encoded)
		case ir.Status:
			if claimed.BySource {
				isTrue = g.source.IsSettlementTrue(claimed)
			} else {
				isTrue = g.destination.IsStatusTrue(claimed)
			}
		}
	}
	return ir.HashStatement(g.block.Network, encoded), isTrue
}
