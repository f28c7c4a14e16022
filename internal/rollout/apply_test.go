package rollout

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// editedTopology replaces the link of newFakeNetwork with a path through c that needs new attestors.
const editedTopology = `
ledgers:
  - {name: a, replicas: 4, finality_delay_ms: 100, rate_limit: 50}
  - {name: b, replicas: 4, finality_delay_ms: 100}
  - {name: c, replicas: 4, finality_delay_ms: 100}
links:
  - {between: [a, c], protocol: committee}
  - {between: [c, b], protocol: light_client}
clients:
  - {name: shop, role: reader}
`

func planTopology(t *testing.T, current *registry.Registry) (*topology.Plan, error) {
	edited, err := topology.Parse([]byte(editedTopology))
	requireNoError(t, err)
	return topology.NewPlan(current, edited, topology.Options{Protocols: standard.NewSet(), Random: rand.Reader})
}

func (n *fakeNetwork) applyTopology(ledgers Ledgers) (isFinished bool, err error) {
	operator, err := Open(n.t.Context(), Config{Directory: n.directory, Protocols: standard.NewSet(), Ledgers: ledgers, Logf: n.t.Logf})
	if err != nil {
		return false, err
	}
	defer operator.Close()
	plan, err := planTopology(n.t, operator.Registry())
	requireNoError(n.t, err)
	if _, err := operator.CheckPlan(n.t.Context(), plan); err != nil {
		return false, err
	}
	return operator.ApplyPlan(n.t.Context(), plan)
}

func (n *fakeNetwork) requireTopologyApplied() {
	n.t.Helper()
	for name, current := range n.registries {
		if plan, err := planTopology(n.t, current); err != nil || len(plan.Steps) > 0 {
			n.t.Fatalf("ledger %s still needs %q, %v", name, plan.Steps, err)
		}
	}
}

func TestApplyRemovesNothingBeforeItsLinksAreOpen(t *testing.T) {
	n := newFakeNetwork(t, 8, "c")
	for range 2 {
		isFinished, err := n.applyTopology(n)
		requireNoError(t, err)
		if links := n.registries["a"].Records().Links; isFinished || len(links) != 3 || links[0].Removed || !links[1].Pending {
			t.Fatalf("before the attestors run, isFinished is %t and the links are %+v", isFinished, links)
		}
	}
	n.areAddedProcessesListening = true
	if isFinished, err := n.applyTopology(n); !isFinished || err != nil {
		t.Fatalf("with running attestors, isFinished is %t and the error is %v", isFinished, err)
	}
	n.requireTopologyApplied()
}

// An added ledger that waits for its first start listens, and does not answer.
func TestApplyRemovesNoLinkWhileTheOtherPathHasALedgerThatDoesNotAnswer(t *testing.T) {
	n := newFakeNetwork(t, 8, "c")
	n.areAddedProcessesListening, n.isDown["c"] = true, true
	for range 3 {
		isFinished, err := n.applyTopology(n)
		requireNoError(t, err)
		if links := n.registries["a"].Records().Links; isFinished || links[0].Removed {
			t.Fatalf("while c does not answer, isFinished is %t and the links are %+v", isFinished, links)
		}
	}
	n.isDown["c"] = false
	if isFinished, err := n.applyTopology(n); !isFinished || err != nil {
		t.Fatalf("once c answers, isFinished is %t and the error is %v", isFinished, err)
	}
	n.requireTopologyApplied()
}

func TestApplyRemovesTheLastLinkOfALedgerThatDoesNotAnswer(t *testing.T) {
	n := newFakeNetwork(t, 8)
	n.isDown["b"] = true
	_, err := n.runChange(func(o *Operator) error {
		removed := o.Registry().Records().Links[0]
		removed.Removed = true
		_, err := o.ApplyPlan(t.Context(), &topology.Plan{Removals: registry.Records{Links: []registry.Link{removed}}})
		return err
	})
	if err != nil || !n.registries["a"].Records().Links[0].Removed {
		t.Fatalf("the link is not removed; the error is %v", err)
	}
}

func TestApplyIsFinishedByARepeatAfterAKillAtAnyStep(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for step, hasRunHook := 0, true; hasRunHook; step++ {
		n := newFakeNetwork(t, 8, "c")
		n.areAddedProcessesListening = true
		killed := &hookedLedgers{fakeNetwork: n, stepsLeft: step, hook: func() bool { return true }}
		_, _ = n.applyTopology(killed)
		hasRunHook = killed.hasRunHook
		if !slices.ContainsFunc(n.registries["a"].Records().Links, func(link registry.Link) bool { return !link.Removed && !link.Pending }) {
			t.Fatalf("after a kill at step %d, no link is open", step)
		}
		_, err := n.applyTopology(n)
		requireNoError(t, err)
		n.requireTopologyApplied()
	}
}

func TestApplyRefusesARevokedClient(t *testing.T) {
	n := newFakeNetwork(t, 8, "c")
	requireNoError(t, n.addClient("shop"))
	_, err := n.runChange(func(o *Operator) error {
		revoked := *o.Registry().GetClient("shop")
		revoked.Revoked = true
		return o.Revise(t.Context(), "revoke", registry.Records{Clients: []registry.Client{revoked}})
	})
	requireNoError(t, err)
	_, err = planTopology(t, n.registries["a"])
	requireCode(t, err, ir.CodeInvalidArgument)
}
