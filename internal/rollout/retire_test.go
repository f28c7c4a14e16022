package rollout

import (
	"context"
	"os"
	"testing"

	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	hopgatev1 "github.com/fallowmere/hopgate/proto/hopgate/v1"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// GetOverview gives a one unsettled message to each ledger whose phase is below n.settlingPhase. With
// n.hasDeferredCallbacks, each ledger has a callback that waits for a path.
func (n *fakeNetwork) GetOverview(_ context.Context, _ *registry.Registry, name string) (*hopgatev1.GetOverviewResponse, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	current := n.registries[name]
	overview := &hopgatev1.GetOverviewResponse{Ledger: name, Revision: current.Revision()}
	for _, ledger := range current.Records().Ledgers {
		if name == "a" && ledger.Phase < n.settlingPhase {
			overview.Streams = append(overview.Streams, &hopgatev1.Stream{Destination: ledger.Name, Unsettled: 1})
		}
	}
	if n.hasDeferredCallbacks && current.GetLedgerByName(name).Phase < registry.PhaseCancelling {
		overview.Applications = []*hopgatev1.ApplicationState{{DeferredCallbackCount: 1}}
	}
	return overview, nil
}

func (n *fakeNetwork) retire(name string, options Retirement) error {
	_, err := n.runChange(func(o *Operator) error { return o.RetireLedger(n.t.Context(), name, options) })
	return err
}

func (n *fakeNetwork) addLink(from, to string) error {
	_, err := n.runChange(func(o *Operator) error {
		return o.Extend(n.t.Context(), nil, []topology.Link{{Between: []string{from, to}, Protocol: "light_client"}}, Activation{})
	})
	return err
}

func (n *fakeNetwork) requirePhaseOfB(holder string, expected registry.Phase) {
	n.t.Helper()
	if phase := n.registries[holder].GetLedgerByName("b").Phase; phase != expected {
		n.t.Fatalf("on %s, b is %s, expected %s", holder, phase, expected)
	}
}

func TestRetirementChecksBeforeItsFirstRevision(t *testing.T) {
	n := newFakeNetwork(t, 0, "c")
	requireNoError(t, n.addLink("b", "c"))
	_, err := n.runChange(func(o *Operator) error {
		return o.Revise(t.Context(), "test", registry.Records{Applications: []registry.Application{{Name: "inbox"}}})
	})
	requireNoError(t, err)
	revision := n.registries["a"].Revision()
	requireCode(t, n.retire("x", Retirement{}), ir.CodeUnknownLedger)
	requireCode(t, n.retire("a", Retirement{IsForced: true}), ir.CodeInvalidArgument)
	requireCode(t, n.retire("b", Retirement{IsForced: true}), ir.CodeNoPath)
	n.isDown["c"] = true
	requireCode(t, n.retire("b", Retirement{AllowsPartition: true}), ir.CodeUnavailable)
	n.isDown["c"] = false
	dryRun, err := Open(t.Context(), Config{Directory: n.directory, Protocols: standard.NewSet(), Ledgers: n, Logf: t.Logf, IsDryRun: true})
	requireNoError(t, err)
	requireNoError(t, dryRun.RetireLedger(t.Context(), "b", Retirement{AllowsPartition: true}))
	requireNoError(t, dryRun.Close())
	if actual := n.registries["a"].Revision(); actual != revision {
		t.Fatalf("the revision is %d, expected %d", actual, revision)
	}
	requireNoError(t, n.addLink("a", "c"))
	requireNoError(t, n.retire("b", Retirement{}))
}

func TestRetirementEndsOnlyWithoutUnsettledMessages(t *testing.T) {
	n := newFakeNetwork(t, 0, "c")
	n.settlingPhase = registry.PhaseRetired
	requireCode(t, n.retire("b", Retirement{}), ir.CodeUnavailable)
	n.requirePhaseOfB("c", registry.PhaseDraining)
	requireCode(t, n.retire("b", Retirement{CancelsPending: true}), ir.CodeUnavailable)
	n.requirePhaseOfB("c", registry.PhaseCancelling)

	// A ledger without the revision may still save messages.
	n.settlingPhase, n.registries["c"], n.isReadOnly["c"] = registry.PhaseCancelling, n.registries["c"].Genesis(), true
	requireCode(t, n.retire("b", Retirement{}), ir.CodeUnavailable)
	n.isReadOnly["c"] = false
	requireNoError(t, n.retire("b", Retirement{}))
	for _, holder := range []string{"a", "b", "c"} {
		n.requirePhaseOfB(holder, registry.PhaseRetired)
	}
}

func TestCancellingEndsCallbacksThatWaitForAPath(t *testing.T) {
	n := newFakeNetwork(t, 0, "c")
	n.hasDeferredCallbacks = true
	requireCode(t, n.retire("b", Retirement{}), ir.CodeUnavailable)
	requireNoError(t, n.retire("b", Retirement{CancelsPending: true}))
	n.requirePhaseOfB("a", registry.PhaseRetired)
}

func TestLaterChangesIgnoreARetiredLedger(t *testing.T) {
	n := newFakeNetwork(t, 0, "c")
	n.isDown["b"] = true
	requireNoError(t, n.retire("b", Retirement{IsForced: true}))
	n.requirePhaseOfB("b", registry.PhaseActive)

	requireNoError(t, os.RemoveAll(n.directory.GetRevisionsDirectory())) // The survey now finds the retirement.
	if status := n.resume(false); !status.Complete || len(status.Ledgers) != 2 {
		t.Errorf("the status is %+v, expected it to be complete on 2 ledgers", status)
	}
	_, err := n.runChange(func(o *Operator) error { return o.checkRulesSupport(t.Context(), registry.RulesVersion, nil) })
	requireNoError(t, err)
	requireCode(t, n.addLink("b", "c"), ir.CodeUnknownLedger)

	n.isDown["b"] = false
	requireNoError(t, n.retire("b", Retirement{}))
	n.requirePhaseOfB("b", registry.PhaseRetired)
}

func TestRegistryRefusesInvalidPhaseChanges(t *testing.T) {
	n := newFakeNetwork(t, 0, "c")
	current := n.registries["a"]
	revise := func(id ir.LedgerID, phase registry.Phase, links []registry.Link) error {
		changes := registry.Records{PhaseChange: &registry.PhaseChange{Ledger: id, Phase: phase}, Links: links}
		signed, err := current.SignRevision("test", changes, n.directory.GetOperatorKeyring())
		requireNoError(t, err)
		next, err := current.Apply(signed)
		if err == nil {
			current = next
		}
		return err
	}
	removals := listLinkRemovals(current, 2)
	requireCode(t, revise(9, registry.PhaseDraining, nil), ir.CodeInvalidRevision)
	requireCode(t, revise(2, registry.PhaseRetired+1, removals), ir.CodeInvalidRevision)
	requireCode(t, revise(2, registry.PhaseRetired, nil), ir.CodeInvalidRevision)
	requireCode(t, revise(1, registry.PhaseRetired, removals), ir.CodeInvalidRevision)
	requireNoError(t, revise(2, registry.PhaseCancelling, nil))
	requireCode(t, revise(2, registry.PhaseDraining, nil), ir.CodeInvalidRevision)
	requireNoError(t, revise(2, registry.PhaseRetired, removals))
	requireCode(t, revise(2, registry.PhaseActive, nil), ir.CodeInvalidRevision)
	serving, all := current.Records(), current.GetAllRecords()
	if len(serving.Ledgers) != 2 || len(serving.Processes) != len(all.Processes)-4 || len(serving.KeySets) != len(all.KeySets)-1 {
		t.Errorf("the records are %+v, expected none of b", serving)
	}
}
