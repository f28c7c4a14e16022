package rollout

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

func (n *fakeNetwork) moveSequencer(directory netdir.Directory, ledgers Ledgers, name string) error {
	operator, err := Open(n.t.Context(), Config{
		Directory: directory, NextSequencer: name, Protocols: standard.NewSet(), Ledgers: ledgers, Logf: n.t.Logf,
	})
	if err != nil {
		return err
	}
	defer operator.Close()
	return operator.MoveSequencer(n.t.Context())
}

// commitOnSequencerAlone returns a copy of the directory that has added the client "unshared" on ledger a only. Then
// a is down.
func (n *fakeNetwork) commitOnSequencerAlone() *Operator {
	for name := range n.registries {
		n.isDown[name] = name != "a"
	}
	other := n.openCopy()
	requireNoError(n.t, other.AddClient(n.t.Context(), "unshared", registry.ClientWriter))
	requireNoError(n.t, other.Close())
	n.isDown = map[string]bool{"a": true}
	return other
}

// requireNoFork checks that all ledgers have the same revisions. Only the old sequencer a may be stopped instead.
func (n *fakeNetwork) requireNoFork() {
	n.t.Helper()
	for name, current := range n.registries {
		isExempt := name == "a" && n.isSuperseded[name]
		if !isExempt && !slices.EqualFunc(current.Revisions(), n.registries["b"].Revisions(), bytes.Equal) {
			n.t.Fatalf("the revisions of %s differ from those of b", name)
		}
	}
}

// hookedLedgers runs hook after stepsLeft steps, of which a write has two: its request and its response. If hook
// returns true, no later write succeeds, as if the command were killed.
type hookedLedgers struct {
	*fakeNetwork
	hook func() (isKilled bool)

	hookMutex  sync.Mutex
	stepsLeft  int
	isKilled   bool
	hasRunHook bool
}

func (l *hookedLedgers) runWrite(write func() error) (err error) {
	l.hookMutex.Lock()
	defer l.hookMutex.Unlock()
	for _, step := range []func() error{write, func() error { return err }} {
		if l.stepsLeft--; l.stepsLeft == -1 {
			l.isKilled, l.hasRunHook = l.hook(), true
		}
		if l.isKilled {
			return ir.Errorf(ir.CodeUnavailable, "the command is killed")
		}
		err = step()
	}
	return err
}

func (l *hookedLedgers) SubmitRevision(ctx context.Context, dialed *registry.Registry, name string, signed []byte) error {
	return l.runWrite(func() error { return l.fakeNetwork.SubmitRevision(ctx, dialed, name, signed) })
}

func (l *hookedLedgers) SubmitFence(ctx context.Context, dialed *registry.Registry, name string, fence *ir.FenceTransaction) error {
	return l.runWrite(func() error { return l.fakeNetwork.SubmitFence(ctx, dialed, name, fence) })
}

// relayRevisions offers every ledger that runs the revisions of source, as the relayers do.
func (n *fakeNetwork) relayRevisions(source *registry.Registry) {
	for name := range n.registries {
		for _, signed := range source.Revisions() {
			_ = n.SubmitRevision(n.t.Context(), source, name, signed) // A ledger may be down or fenced.
		}
	}
}

func TestMoveSurvivesEveryEventAtEveryStep(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	events := map[string]moveEvent{
		"kill": func(*fakeNetwork, *Operator, netdir.Directory) bool { return true },
		"late revision": func(n *fakeNetwork, other *Operator, _ netdir.Directory) bool {
			n.relayRevisions(other.Registry())
			return false
		},
		"late revision and kill": func(n *fakeNetwork, other *Operator, _ netdir.Directory) bool {
			n.relayRevisions(other.Registry())
			return true
		},
		"move to another ledger": func(n *fakeNetwork, _ *Operator, concurrent netdir.Directory) bool {
			n.t.Log(n.moveSequencer(concurrent, n, "d"))
			return false
		},
		"move with the late revision": func(n *fakeNetwork, other *Operator, _ netdir.Directory) bool {
			n.t.Log(n.moveSequencer(other.Directory, n, "d"))
			return false
		},
	}
	for name, event := range events {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for step := 0; runMoveWithEvent(t, step, event, strings.HasPrefix(name, "move")); {
				step++
			}
		})
	}
}

// moveEvent gets the directory that has committed a revision on the old sequencer alone, and a copy without that.
type moveEvent func(n *fakeNetwork, other *Operator, concurrent netdir.Directory) (isKilled bool)

// runMoveWithEvent reports whether the move has reached step. Unless event isMove, the move is then repeated.
func runMoveWithEvent(t *testing.T, step int, event moveEvent, isMove bool) bool {
	t.Log("step", step)
	n := newFakeNetwork(t, 0, "c", "d")
	concurrent := n.openCopy()
	requireNoError(t, concurrent.Close())
	other := n.commitOnSequencerAlone()
	ledgers := &hookedLedgers{fakeNetwork: n, stepsLeft: step, hook: func() bool { return event(n, other, concurrent.Directory) }}
	t.Log(n.moveSequencer(n.directory, ledgers, "c"))
	if !isMove {
		requireNoError(t, n.moveSequencer(n.directory, n, "c"))
	}
	n.isDown = nil
	n.resume(false)
	requireNoError(t, n.addClient("next"))
	n.relayRevisions(other.Registry())
	n.requireNoFork()
	if isOmitted := n.registries["b"].GetClient("unshared") == nil; n.isSuperseded["a"] != isOmitted {
		t.Errorf("a is stopped: %v, expected %v", n.isSuperseded["a"], isOmitted)
	}
	return ledgers.hasRunHook
}

func TestMoveNeedsEveryOtherLedger(t *testing.T) {
	n := newFakeNetwork(t, 0, "c")
	n.isDown = map[string]bool{"a": true, "c": true}
	requireCode(t, n.moveSequencer(n.directory, n, "b"), ir.CodeUnavailable)
	n.isDown = map[string]bool{"a": true}
	requireCode(t, n.moveSequencer(n.directory, n, "unknown"), ir.CodeUnknownLedger)
	n.isDown = nil
	requireNoError(t, n.addClient("first")) // The refused moves have fenced no ledger.
}

func TestUnfinishedMoveBlocksChangesUntilItIsRepeated(t *testing.T) {
	n := newFakeNetwork(t, 0, "c")
	n.isDown["a"], n.isReadOnly["c"] = true, true
	requireCode(t, n.moveSequencer(n.directory, n, "b"), ir.CodeUnavailable)
	n.isDown, n.isReadOnly = nil, nil
	if err := n.addClient("first"); err == nil || !strings.Contains(err.Error(), "move-sequencer") {
		t.Fatalf("the error is %v, expected an unfinished move", err)
	}
	if status := n.resume(false); status.Complete || !status.IsMoveUnfinished {
		t.Fatalf("the status is %+v, expected an unfinished move", status)
	}
	requireNoError(t, n.moveSequencer(n.directory, n, "a"))
	requireNoError(t, n.addClient("first"))
	n.requireAgreement(2)
}

func TestRestoreFinishesAMoveWhoseCoordinatorIsLost(t *testing.T) {
	n := newFakeNetwork(t, 0, "c")
	n.isDown["a"], n.isReadOnly["c"] = true, true
	requireCode(t, n.moveSequencer(n.directory, n, "c"), ir.CodeUnavailable)
	n.isReadOnly["c"], n.isReadOnly["b"] = false, true
	n.fenceTerms["c"], n.isDown["b"] = n.fenceTerms["b"], true
	requireNoError(t, n.restoreLedgers("b"))
	requireNoError(t, n.addClient("first"))
	n.isDown, n.isReadOnly, n.fenceTerms["b"] = nil, nil, 0
	n.resume(false)
	n.requireAgreement(2)
}

func TestMoveKeepsEveryRevisionThatItCanReach(t *testing.T) {
	for name, exposeRevision := range map[string]func(n *fakeNetwork, other *Operator){
		"sequencer": func(n *fakeNetwork, _ *Operator) { n.isDown = nil },
		"agent":     func(n *fakeNetwork, other *Operator) { n.agentRegistry = other.Registry() },
		"directory": func(n *fakeNetwork, other *Operator) {
			requireNoError(n.t, n.directory.SaveRevisions(other.Registry()))
		},
		"proposal": func(n *fakeNetwork, other *Operator) {
			requireNoError(n.t, os.WriteFile(n.directory.GetProposalPath(), other.Registry().Revisions()[0], 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newFakeNetwork(t, 0, "c")
			exposeRevision(n, n.commitOnSequencerAlone())
			requireNoError(t, n.moveSequencer(n.directory, n, "c"))
			n.isDown = nil
			n.resume(false)
			n.requireAgreement(2)
		})
	}
}

func TestDirectoryDropsARevisionThatAMoveOmits(t *testing.T) {
	for _, restoreCount := range []int{0, 2} {
		t.Run(fmt.Sprint(restoreCount, " restores"), func(t *testing.T) { checkOmittedRevisionIsDropped(t, restoreCount) })
	}
}

// checkOmittedRevisionIsDropped restores the sequencer restoreCount times before its move. Each restore is a move too.
func checkOmittedRevisionIsDropped(t *testing.T, restoreCount int) {
	n := newFakeNetwork(t, 0, "c")
	other := n.commitOnSequencerAlone()
	for range restoreCount {
		requireNoError(t, n.restoreLedgers("a"))
	}
	requireNoError(t, n.moveSequencer(n.directory, n, "b"))
	n.isDown = nil
	var lines []string
	config := other.Config
	config.Logf = func(format string, arguments ...any) { lines = append(lines, fmt.Sprintf(format, arguments...)) }
	reopened, err := Open(t.Context(), config)
	requireNoError(t, err)
	defer reopened.Close()
	if !slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, "omitted the change") }) {
		t.Errorf("the command printed %q, expected the omitted change", lines)
	}
	requireNoError(t, reopened.AddClient(t.Context(), "second", registry.ClientWriter))
	n.requireNoFork()
}
