package gateway

import (
	"bytes"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Before the sequencer moves, the operator fences every other ledger, which then takes no further revision of the old
// term. A ledger that has a revision which the move omits stops. The operator sends a fence only to ledgers whose
// replicas all implement rules version 4, and the move activates that version, so no log of earlier rules has one.

// GetFenceTerm implements inspect.Gateway.
func (g *Gateway) GetFenceTerm() registry.Term { return g.state.FenceTerm }

// checkUnfenced refuses next, whose last revision is signed, if that is of an ended term. The registry that the
// process started with replaces a fence that the disks have lost, and proves which revisions precede a move. So only
// admission makes this check.
func (g *Gateway) checkUnfenced(next *registry.Registry, signed []byte) *ir.Error {
	started, minTerm := g.config.Genesis, max(g.state.FenceTerm, g.admission.fenceTerm)
	if next.Revision() <= started.Revision() && started.GetTerm() >= minTerm {
		if bytes.Equal(started.Revisions()[next.Revision()-1], signed) {
			return nil
		}
		minTerm = started.GetTerm()
	}
	if next.GetTerm() < minTerm {
		return ir.Errorf(ir.CodeInvalidRevision, "revision %d has the sequencer's term %d, and %s is fenced at term %d",
			next.Revision(), next.GetTerm(), g.block.Ledger.Name, minTerm)
	}
	return nil
}

// extendByFence returns current after the revisions of fence, unless minTerm has replaced that fence.
func (g *Gateway) extendByFence(
	current *registry.Registry, fence *ir.FenceTransaction, minTerm registry.Term,
) (*registry.Registry, *ir.Error) {
	if minTerm = max(minTerm, current.GetTerm()); registry.Term(fence.Term) < minTerm {
		return nil, ir.Errorf(ir.CodeInvalidRevision, "the fence has term %d, and %s is at term %d",
			fence.Term, g.block.Ledger.Name, minTerm)
	}
	for _, signed := range fence.Revisions {
		if err := current.AuthenticateRevision(signed); err != nil {
			return nil, ir.AsError(err, ir.CodeInvalidRevision)
		}
		if next, err := extendRegistry(current, signed); err == nil {
			current = next
		} else if err.Code != ir.CodeDuplicateBatch {
			return nil, err
		}
	}
	return current, current.CheckFence(g.block.LedgerID, fence)
}

func (g *Gateway) admitFence(fence *ir.FenceTransaction) *ir.Error {
	next, err := g.extendByFence(g.getAdmittedRegistry(), fence, max(g.state.FenceTerm, g.admission.fenceTerm))
	if err == nil {
		err = g.checkSupport(next)
	}
	if err == nil {
		g.admission.registry, g.admission.fenceTerm = next, registry.Term(fence.Term)
	}
	return err
}

func (g *Gateway) applyFence(fence *ir.FenceTransaction) *ir.Error {
	next, err := g.extendByFence(g.current.nextRegistry, fence, g.state.FenceTerm)
	if err == nil {
		g.state.FenceTerm = registry.Term(fence.Term)
		g.installRegistry(next)
	}
	return err
}
