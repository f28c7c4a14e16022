package revisions

import (
	"bytes"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// Before the sequencer moves, the operator fences every other ledger, which then takes no further revision of the old
// term. A ledger that has a revision which the move omits stops. The operator sends a fence only to ledgers whose
// replicas all implement rules version 4, and the move activates that version, so no log of earlier rules has one.

// GetFenceTerm implements the method of inspect.Gateway.
func (l *Log) GetFenceTerm() registry.Term { return l.state.FenceTerm }

// CheckUnfenced refuses next, whose last revision is signed, if that is of an ended term. The registry that the
// process started with replaces a fence that the disks have lost, and proves which revisions precede a move. So only
// admission makes this check.
func (l *Log) CheckUnfenced(next *registry.Registry, signed []byte, admittedTerm registry.Term) *ir.Error {
	started, minTerm := l.started, max(l.state.FenceTerm, admittedTerm)
	if next.Revision() <= started.Revision() && started.GetTerm() >= minTerm {
		if bytes.Equal(started.Revisions()[next.Revision()-1], signed) {
			return nil
		}
		minTerm = started.GetTerm()
	}
	if next.GetTerm() < minTerm {
		return ir.Errorf(ir.CodeInvalidRevision, "revision %d has the sequencer's term %d, and %s is fenced at term %d",
			next.Revision(), next.GetTerm(), l.block.Ledger.Name, minTerm)
	}
	return next.CheckSignedTerm()
}

// ExtendByFence returns current after the revisions of fence, unless minTerm or the ledger's term has replaced that fence.
func (l *Log) ExtendByFence(
	current *registry.Registry, fence *ir.FenceTransaction, minTerm registry.Term,
) (*registry.Registry, *ir.Error) {
	if minTerm = max(minTerm, l.state.FenceTerm, current.GetTerm()); registry.Term(fence.Term) < minTerm {
		return nil, ir.Errorf(ir.CodeInvalidRevision, "the fence has term %d, and %s is at term %d",
			fence.Term, l.block.Ledger.Name, minTerm)
	}
	for _, signed := range fence.Revisions {
		if err := current.AuthenticateRevision(signed); err != nil {
			return nil, ir.AsError(err, ir.CodeInvalidRevision)
		}
		if next, err := ExtendRegistry(current, signed); err == nil {
			current = next
		} else if err.Code != ir.CodeDuplicateBatch {
			return nil, err
		}
	}
	return current, current.CheckFence(l.block.LedgerID, fence)
}

// AcceptFence raises the fence's term to that of fence, and returns current after its revisions.
func (l *Log) AcceptFence(current *registry.Registry, fence *ir.FenceTransaction) (*registry.Registry, *ir.Error) {
	next, err := l.ExtendByFence(current, fence, 0)
	if err == nil {
		l.state.FenceTerm = registry.Term(fence.Term)
	}
	return next, err
}
