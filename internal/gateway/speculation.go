package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
)

const (
	// speculationMargin is added to the time of an admitted transaction, to stay at or after the
	// time of its block. A window then never ends earlier in the leader's view than in Apply.
	// It covers the default block interval, 50 ms, which is 0 in the registry, and the largest stretch, 110 ms.
	speculationMargin ir.Duration = 160
	// speculationLifetime bounds how long an overlay hides later changes of the final state.
	speculationLifetime = ir.Second
)

// speculation is a link's protocol state with the admitted transactions executed on top of it.
type speculation struct {
	pendingChanges []pendingChange
	overlay        *persist.OverlayStore
	builtAt        ir.Time
	// isStale is set once the final state may have changed under the overlay.
	isStale bool
}

type pendingChange struct {
	// transaction is nil if it no longer decodes under the registry in force.
	transaction protocol.Transaction
	time        ir.Time
}

func (s *speculation) addChange(transaction protocol.Transaction, time ir.Time) {
	s.pendingChanges = append(s.pendingChanges, pendingChange{transaction: transaction, time: time})
}

// speculate returns the leader's view of a known link's state. Writes to it are not stored.
func (g *Gateway) speculate(id ir.LinkID, now ir.Time) *protocol.Link {
	link, view := g.getLinkAdmission(id), g.links.NewLinkState(id)
	view.Report, view.LogClaim = func(*ir.Error) {}, func(ir.Checkpoint) {}
	if link.overlay == nil || link.isStale && (len(link.pendingChanges) == 0 || now.Sub(link.builtAt) > speculationLifetime) {
		link.overlay = &persist.OverlayStore{Base: view.Store}
		link.builtAt = now
		link.isStale = false
		view.Store = link.overlay
		for _, change := range link.pendingChanges {
			view.Now = change.time
			if change.transaction != nil {
				_ = change.transaction.Execute(view) // a refused change writes nothing, as in Apply
			}
		}
	}
	view.Store, view.Now = link.overlay, now
	return view
}

func (g *Gateway) admitLinkChange(id ir.LinkID, change protocol.Transaction, now ir.Time) *ir.Error {
	view := g.speculate(id, now)
	view.Now = now.Add(speculationMargin + g.block.Ledger.BlockInterval)
	if err := change.Execute(view); err != nil {
		return err
	}
	g.getLinkAdmission(id).addChange(change, view.Now)
	return nil
}

func (a *admission) finishProtocolTransaction(id ir.LinkID) {
	if link := a.links[id]; link != nil && len(link.pendingChanges) > 0 {
		link.pendingChanges = link.pendingChanges[1:]
		link.isStale = true
	}
}
