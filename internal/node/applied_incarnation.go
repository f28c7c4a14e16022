package node

import (
	"github.com/fallowmere/hopgate/internal/inspect"
	"github.com/fallowmere/hopgate/ir"
)

// recordIncarnation keeps ledger.Config.AppliedIncarnation for the next start. It writes once per restore.
func (n *node) recordIncarnation(id ir.LedgerID, machine inspect.Gateway) {
	incarnation := machine.GetRegistry().GetLedger(id).Incarnation
	if incarnation <= n.appliedIncarnation {
		return
	}
	n.appliedIncarnation = incarnation
	if err := n.Directory.SaveAppliedIncarnation(n.Name, incarnation); err != nil {
		n.logger.Warn("cannot save the applied incarnation", "incarnation", incarnation, "error", err)
	}
}
