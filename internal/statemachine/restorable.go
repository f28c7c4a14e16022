package statemachine

import "github.com/fallowmere/hopgate/ir"

// Restorable is a Machine whose ledger can be restored, which abandons the blocks that it has lost.
type Restorable interface {
	// GetIncarnations returns the ledger's incarnation in the state, and the newest one that the process knows.
	// The second is higher while a restore is pending. Replicas may differ in it.
	GetIncarnations() (applied, known ir.Incarnation)
	// SetRestoreCheck makes Admit refuse a valid transaction that starts an incarnation if check fails for that.
	SetRestoreCheck(check func(ir.Incarnation) *ir.Error)
}
