package gateway

import (
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
)

// GetIncarnations implements statemachine.Restorable.
func (g *Gateway) GetIncarnations() (applied, known ir.Incarnation) {
	return g.block.Ledger.Incarnation, g.witness.GetNewestRegistry().GetLedger(g.block.LedgerID).Incarnation
}

// SetRestoreCheck implements statemachine.Restorable.
func (g *Gateway) SetRestoreCheck(check func(ir.Incarnation) *ir.Error) {
	g.admission.SetRestoreCheck(check)
}

var _ statemachine.Restorable = (*Gateway)(nil)
