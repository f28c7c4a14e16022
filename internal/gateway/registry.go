package gateway

import (
	"bytes"
	"fmt"

	"github.com/fallowmere/hopgate/internal/gateway/quota"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// GetRegistry returns the registry in force.
func (g *Gateway) GetRegistry() *registry.Registry { return g.block.Registry }

func (g *Gateway) loadRegistry() error {
	current := g.config.Genesis.Genesis()
	known := g.config.Genesis.Revisions()
	for current.Revision() < g.revisions.Next()-1 || current.GetLedger(g.block.LedgerID) == nil {
		if current.Revision() == g.revisions.Next()-1 {
			if current.Revision() >= uint64(len(known)) {
				return fmt.Errorf("ledger %d is not in the registry at revision %d", g.block.LedgerID, current.Revision())
			}
			g.revisions.Append(known[current.Revision()])
		}
		next, err := current.Apply(g.revisions.Read(current.Revision() + 1))
		if err != nil {
			return fmt.Errorf("load the stored registry: %w", err)
		}
		current = next
	}
	if err := g.checkSupport(current); err != nil {
		return err
	}
	g.setRegistry(current)
	return nil
}

// checkSupport fails if this binary cannot follow the rules of current.
func (g *Gateway) checkSupport(current *registry.Registry) *ir.Error {
	if version := current.GetLedger(g.block.LedgerID).RulesVersion; version > registry.RulesVersion {
		return ir.Errorf(ir.CodeInvalidRevision, "the registry activates rules version %d, and this binary implements %d; upgrade it",
			version, registry.RulesVersion)
	}
	for _, record := range current.Records().Applications {
		if err := g.host.CheckSupport(&record); err != nil {
			return err
		}
	}
	return g.block.Protocols.CheckRegistry(current)
}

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
	next, err := extendRegistry(g.current.nextRegistry, signed)
	if err == nil {
		g.installRegistry(next)
	}
	return err
}

// installRegistry stores the revisions that next adds to those of the current block.
func (g *Gateway) installRegistry(next *registry.Registry) {
	if err := g.checkSupport(next); err != nil {
		panic(statemachine.Fault{Err: err}) // the leader's binary supports it, so going on would diverge
	}
	for _, signed := range next.Revisions()[g.current.nextRegistry.Revision():] {
		g.revisions.Append(signed)
	}
	g.endIncarnation(next)
	g.current.nextRegistry = next
}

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
	next, err := extendRegistry(current, signed)
	if err == nil && !isInLog {
		err = g.checkUnfenced(next, signed)
	}
	if err == nil {
		err = g.checkSupport(next)
	}
	if err == nil {
		g.admission.registry = next
	}
	return err
}

// extendRegistry returns current after a signed revision, or CodeDuplicateBatch if it has it.
func extendRegistry(current *registry.Registry, signed []byte) (*registry.Registry, *ir.Error) {
	for index, known := range current.Revisions() {
		if bytes.Equal(known, signed) {
			return nil, ir.Errorf(ir.CodeDuplicateBatch, "revision %d is installed already", index+1)
		}
	}
	next, err := current.Apply(bytes.Clone(signed))
	return next, ir.AsError(err, ir.CodeInvalidRevision)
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
	for _, link := range g.admission.links {
		link.forgeryBudget = quota.TokenBucket{} // the revision may have revoked the forger's keys
	}
	g.links.ReleaseRemovedLinks()
	g.source.RefreshRoutes()
}

// countInvalidations counts the restores and the revoked epochs. Each makes some verified attempts invalid.
func countInvalidations(current *registry.Registry) (count int) {
	for _, record := range current.Records().Ledgers {
		count += int(record.Incarnation)
	}
	return count + countRevokedEpochs(current)
}

func countRevokedEpochs(current *registry.Registry) (count int) {
	for _, keySet := range current.Records().KeySets {
		count += keySet.CountRevokedEpochs()
	}
	return count
}

// getAdmittedRestore returns the incarnation that the admitted revisions start, or 0.
func (g *Gateway) getAdmittedRestore() ir.Incarnation {
	if next := g.admission.registry.GetLedger(g.block.LedgerID).Incarnation; next > g.block.Ledger.Incarnation {
		return next
	}
	return 0
}
