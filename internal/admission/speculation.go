package admission

import (
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol"
)

// speculationLifetime bounds how long an overlay hides later changes of the final state.
const speculationLifetime = ir.Second

// speculation is a link's protocol state with the admitted transactions executed on top of it.
type speculation struct {
	state          State
	id             ir.LinkID
	pendingChanges []pendingChange
	overlay        protocol.Store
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

// getView returns the protocol of a known link and the leader's view of its state. Writes to it are not stored.
func (s *speculation) getView(now ir.Time) (protocol.Protocol, *protocol.Link) {
	rules, view := s.state.GetLink(s.id)
	now = max(now, view.Now)
	if s.overlay == nil || s.isStale && (len(s.pendingChanges) == 0 || now.Sub(s.builtAt) > speculationLifetime) {
		s.overlay, s.builtAt, s.isStale = s.state.NewLinkOverlay(s.id), now, false
		view.Store = s.overlay
		for _, change := range s.pendingChanges {
			view.Now = change.time
			if change.transaction != nil {
				_ = change.transaction.Execute(view) // a refused change writes nothing, as in Apply
			}
		}
	}
	view.Store, view.Now = s.overlay, now
	return rules, view
}

// repeatDelivery repeats an accepted delivery on an overlay that outlasts it. That overlay would otherwise show
// the deletion of the claim and hide the delivery, so that the claim seems to be missing.
func (s *speculation) repeatDelivery(delivery *ir.Delivery, checkpoint ir.Checkpoint) {
	if s.overlay != nil && len(s.pendingChanges) > 0 {
		rules, view := s.state.GetLink(s.id)
		view.Store, view.Sublink, view.Overlap = s.overlay, delivery.Sublink, delivery.Overlap
		_ = rules.AcceptDelivery(view, checkpoint) // Apply has the verdict.
	}
}

func (s *speculation) admitChange(change protocol.Transaction, now ir.Time) *ir.Error {
	_, view := s.getView(now)
	if err := change.Execute(view); err != nil {
		return err
	}
	s.addChange(change, view.Now)
	return nil
}

func (s *speculation) finishChange() {
	if len(s.pendingChanges) > 0 {
		s.pendingChanges, s.isStale = s.pendingChanges[1:], true
	}
}
