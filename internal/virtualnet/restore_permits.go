package virtualnet

import "github.com/fallowmere/hopgate/ir"

// restorePermits implements permit.Store for replicas that run from the directory of every restore.
type restorePermits struct {
	consumed map[ir.LedgerID]ir.Incarnation
	ledger   ir.LedgerID
}

func (restorePermits) HasRestore(ir.Incarnation) bool { return true }

func (restorePermits) MarkApplied(ir.Incarnation) {}

func (p restorePermits) SpendPermit(incarnation ir.Incarnation) (bool, error) {
	previous := p.consumed[p.ledger]
	p.consumed[p.ledger] = max(previous, incarnation)
	return incarnation > previous, nil
}
