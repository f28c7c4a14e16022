package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/revisions"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// getAdmittedRegistry returns the registry after the admitted revisions.
func (g *Gateway) getAdmittedRegistry() *registry.Registry {
	if admitted := g.admission.registry; admitted != nil && admitted.Revision() > g.block.Registry.Revision() {
		return admitted
	}
	return g.block.Registry
}

// admitRevision adds signed to the view. It skips the check of the fence if it isInLog.
func (g *Gateway) admitRevision(signed []byte, isInLog bool) *ir.Error {
	current := g.getAdmittedRegistry()
	if current.IsSupersededBy(signed) {
		g.admission.registry = current
		return nil
	}
	if err := current.AuthenticateRevision(signed); err != nil {
		return ir.AsError(err, ir.CodeInvalidRevision)
	}
	next, err := revisions.ExtendRegistry(current, signed)
	if err == nil && !isInLog {
		err = g.revisions.CheckUnfenced(next, signed, g.admission.fenceTerm)
	}
	if err == nil {
		err = g.revisions.CheckSupport(next)
	}
	if err == nil {
		g.admission.registry = next
	}
	return err
}

func (g *Gateway) admitFence(fence *ir.FenceTransaction) *ir.Error {
	next, err := g.revisions.ExtendByFence(g.getAdmittedRegistry(), fence, g.admission.fenceTerm)
	if err == nil {
		err = g.revisions.CheckSupport(next)
	}
	if err == nil {
		g.admission.registry, g.admission.fenceTerm = next, registry.Term(fence.Term)
	}
	return err
}

// getAdmittedRestore returns the incarnation that the admitted revisions start, or 0.
func (g *Gateway) getAdmittedRestore() ir.Incarnation {
	if next := g.admission.registry.GetLedger(g.block.LedgerID).Incarnation; next > g.block.Ledger.Incarnation {
		return next
	}
	return 0
}
