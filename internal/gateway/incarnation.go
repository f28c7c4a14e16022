package gateway

import "github.com/fallowmere/hopgate/registry"

// endIncarnation stops the rest of the block if next restores this ledger.
func (g *Gateway) endIncarnation(next *registry.Registry) {
	id := g.block.LedgerID
	if next.GetLedger(id).Incarnation == g.current.nextRegistry.GetLedger(id).Incarnation {
		return
	}
	g.block.IsIncarnationEnded = true
	g.restore.EndIncarnation(next, g.current.clockLag)
	g.source.SkipLostMessages(next.GetLedger(id).Incarnation.GetOffset())
}

// startIncarnations handles each ledger whose incarnation has increased since the registry before.
func (g *Gateway) startIncarnations(before *registry.Registry) {
	g.witness.DropRollbackEvidence()
	if g.block.IsIncarnationEnded {
		g.restore.StartIncarnation(g.history.HasArchiveCursor())
		g.links.SkipLostBatches(g.block.Ledger.Incarnation.GetOffset())
		g.history.StartIncarnation()
	}
	g.links.FollowRestoredSenders()
	g.source.UpdateStreamEnds(before)
}
