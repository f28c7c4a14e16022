package gateway

import (
	"github.com/fallowmere/hopgate/internal/gateway/revisions"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// GetRegistry returns the registry in force.
func (g *Gateway) GetRegistry() *registry.Registry { return g.block.Registry }

func (g *Gateway) setRegistry(current *registry.Registry) {
	g.block.SetRegistry(current)
	g.sharedRegistry.Store(current)
	g.host.AttachApplications()
}

// applyRevision installs a revision. The rest of the block still runs under the earlier registry.
func (g *Gateway) applyRevision(signed []byte) *ir.Error {
	if g.current.nextRegistry.IsSupersededBy(signed) {
		g.witness.MarkSuperseded()
		return nil
	}
	next, err := revisions.ExtendRegistry(g.current.nextRegistry, signed)
	if err == nil {
		g.installRegistry(next)
	}
	return err
}

// installRegistry stores the revisions that next adds to those of the current block.
func (g *Gateway) installRegistry(next *registry.Registry) {
	g.revisions.AppendRevisions(g.current.nextRegistry, next)
	g.endIncarnation(next)
	g.current.nextRegistry = next
}

// activateRegistry puts the revisions of the current block in force.
func (g *Gateway) activateRegistry() {
	if g.current.nextRegistry == g.block.Registry {
		return
	}
	before := g.block.Registry
	g.setRegistry(g.current.nextRegistry)
	g.host.ResumeUpgrades()
	g.startIncarnations(before)
	if countInvalidations(g.block.Registry) > countInvalidations(before) {
		// No attempt replaces a forged or lost message, so it would keep its sender's share of the quota for good.
		g.destination.RecheckWaiting()
	}
	g.admission.ResetForgeryBudgets()
	g.admission.RepayAppliedDebts(before)
	g.links.ReleaseRemovedLinks()
	g.source.RefreshRoutes()
}

// countInvalidations counts the restores, the retirements and the revoked epochs. Each makes some verified attempts invalid.
func countInvalidations(current *registry.Registry) (count int) {
	all := current.GetAllRecords().Ledgers
	for _, record := range all {
		count += int(record.Incarnation)
	}
	count += len(all) - len(current.Records().Ledgers)
	return count + countRevokedEpochs(current)
}

func countRevokedEpochs(current *registry.Registry) (count int) {
	for _, keySet := range current.GetAllRecords().KeySets {
		count += keySet.CountRevokedEpochs()
	}
	return count
}

func (g *Gateway) applyFence(fence *ir.FenceTransaction) *ir.Error {
	next, err := g.revisions.AcceptFence(g.current.nextRegistry, fence)
	if err == nil {
		g.installRegistry(next)
	}
	return err
}
