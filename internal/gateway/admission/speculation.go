package admission

import (
	"github.com/fallowmere/hopgate/internal/gateway/links"
	"github.com/fallowmere/hopgate/internal/gateway/persist"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
)

const (
	// speculationMargin is added to the time of an admitted transaction that gets no block at once, to stay at or
	// after the time of its block. A window then does not end earlier in the leader's view than in Apply.
	// It covers twice the default block interval, which is 0 in the registry.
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
func (c *Controller) speculate(id ir.LinkID, now ir.Time) *protocol.Link {
	link, view := c.getLinkAdmission(id), c.parts.Links.NewLinkState(id)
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

// admitLinkChange adds change to the view. isImmediate says that its block has the time now.
func (c *Controller) admitLinkChange(
	id ir.LinkID, change protocol.Transaction, now ir.Time, isImmediate bool,
) *ir.Error {
	view := c.speculate(id, now)
	if !isImmediate {
		view.Now = now.Add(speculationMargin + c.parts.Block.Ledger.BlockInterval)
	}
	if err := change.Execute(view); err != nil {
		return err
	}
	c.getLinkAdmission(id).addChange(change, view.Now)
	return nil
}

// FinishProtocolTransaction removes the oldest protocol transaction of the link with id from the view.
func (c *Controller) FinishProtocolTransaction(id ir.LinkID) {
	if link := c.view.links[id]; link != nil && len(link.pendingChanges) > 0 {
		link.pendingChanges = link.pendingChanges[1:]
		link.isStale = true
	}
}

// QueryProtocol implements the method of linkquery.Server.
func (c *Controller) QueryProtocol(link ir.LinkID, request []byte) ([]byte, *ir.Error) {
	profile, err := links.GetInboundProfile(c.parts.Block.Registry, c.parts.Block.LedgerID, link)
	if err != nil {
		return nil, err
	}
	return c.parts.Block.Protocols[profile.Link.Protocol].Query(c.speculate(link, max(c.parts.Block.Time, c.view.now)),
		request)
}
