package admission

import (
	"github.com/fallowmere/hopgate/internal/gateway/revisions"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// getAdmittedRegistry returns the registry after the admitted revisions.
func (c *Controller) getAdmittedRegistry() *registry.Registry {
	if admitted := c.view.registry; admitted != nil && admitted.Revision() > c.parts.Block.Registry.Revision() {
		return admitted
	}
	return c.parts.Block.Registry
}

// admitRevision adds signed to the view. It skips the checks of the fence and of a restore if it isInLog.
func (c *Controller) admitRevision(signed []byte, isInLog bool) *ir.Error {
	current := c.getAdmittedRegistry()
	if current.IsSupersededBy(signed) {
		c.view.registry = current
		return nil
	}
	if err := current.AuthenticateRevision(signed); err != nil {
		return ir.AsError(err, ir.CodeInvalidRevision)
	}
	next, err := revisions.ExtendRegistry(current, signed)
	if err == nil && !isInLog {
		err = c.parts.Revisions.CheckUnfenced(next, signed, c.view.fenceTerm)
	}
	if err == nil {
		err = c.parts.Revisions.CheckSupport(next)
	}
	if err == nil && !isInLog {
		err = c.checkRestore(next)
	}
	if err == nil {
		c.view.registry = next
	}
	return err
}

func (c *Controller) admitFence(fence *ir.FenceTransaction, isInLog bool) *ir.Error {
	next, err := c.parts.Revisions.ExtendByFence(c.getAdmittedRegistry(), fence, c.view.fenceTerm)
	if err == nil {
		err = c.parts.Revisions.CheckSupport(next)
	}
	if err == nil && !isInLog {
		err = c.checkRestore(next)
	}
	if err == nil {
		c.view.registry, c.view.fenceTerm = next, registry.Term(fence.Term)
	}
	return err
}

// SetRestoreCheck implements the method of statemachine.Restorable.
func (c *Controller) SetRestoreCheck(check func(ir.Incarnation) *ir.Error) { c.restoreCheck = check }

// checkRestore calls restoreCheck if next starts an incarnation of this ledger.
func (c *Controller) checkRestore(next *registry.Registry) *ir.Error {
	record, admitted := next.GetLedger(c.parts.Block.LedgerID), c.getAdmittedRegistry().GetLedger(c.parts.Block.LedgerID)
	if c.restoreCheck == nil || admitted == nil || record.Incarnation <= admitted.Incarnation {
		return nil
	}
	return c.restoreCheck(record.Incarnation)
}

// getAdmittedRestore returns the incarnation that the admitted revisions start, or 0.
func (c *Controller) getAdmittedRestore() ir.Incarnation {
	if next := c.view.registry.GetLedger(c.parts.Block.LedgerID).Incarnation; next > c.parts.Block.Ledger.Incarnation {
		return next
	}
	return 0
}
