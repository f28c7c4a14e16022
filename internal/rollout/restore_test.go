package rollout

import (
	"testing"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

func (n *fakeNetwork) restoreLedgers(names ...string) error {
	operator, err := Open(n.t.Context(), Config{
		Directory: n.directory, RestoredLedgers: names, Protocols: standard.NewSet(), Ledgers: n, Logf: n.t.Logf,
	})
	if err != nil {
		return err
	}
	defer operator.Close()
	var changes registry.Records
	for _, name := range names {
		restored := *operator.Registry().GetLedgerByName(name)
		restored.Incarnation++
		changes.Ledgers = append(changes.Ledgers, restored)
	}
	return operator.Revise(n.t.Context(), "restore", changes)
}

func (n *fakeNetwork) requireSavedIncarnation(name string, expected ir.Incarnation) {
	n.t.Helper()
	saved, err := n.directory.LoadRegistry()
	requireNoError(n.t, err)
	if actual := saved.GetLedgerByName(name).Incarnation; actual != expected {
		n.t.Fatalf("the directory has incarnation %d of %s, expected %d", actual, name, expected)
	}
}

func TestEveryLedgerIsRestoredWhileAllAreDown(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.isDown["a"], n.isDown["b"] = true, true
	requireCode(t, n.restoreLedgers("a"), ir.CodeUnavailable)
	requireCode(t, n.restoreLedgers("b"), ir.CodeUnavailable)
	n.areAddedProcessesListening = true
	requireCode(t, n.restoreLedgers("a", "b"), ir.CodeUnavailable)
	n.requireSavedIncarnation("a", 0)
	n.areAddedProcessesListening = false
	requireNoError(t, n.restoreLedgers("a", "b"))
	n.requireSavedIncarnation("a", 1)
	n.requireSavedIncarnation("b", 1)
}

// Only b may have the revisions that a has lost, so a second revision with one of their numbers would fork the registry.
func TestRestoreOfARunningSequencerNeedsEveryOtherLedger(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.stoppedLedger, n.isDown["b"] = "a", true
	requireCode(t, n.restoreLedgers("a"), ir.CodeUnavailable)
	n.requireSavedIncarnation("a", 0)
	n.isDown["b"] = false
	requireNoError(t, n.restoreLedgers("a"))
	n.requireSavedIncarnation("a", 1)
}

// Only the sequencer and another copy of the directory had the lost revision 1.
func TestRevisionThatTheRestoredSequencerLostReachesNoLedger(t *testing.T) {
	n := newFakeNetwork(t, 0)
	backup := n.registries["a"]
	n.isDown = map[string]bool{"b": true}
	other := n.openCopy()
	requireNoError(t, other.AddClient(t.Context(), "lost", registry.ClientWriter))
	requireNoError(t, other.Close())
	n.registries["a"], n.isDown = backup, map[string]bool{"a": true}
	requireNoError(t, n.restoreLedgers("a"))
	n.isDown = nil
	reopened, err := Open(t.Context(), other.Config)
	requireNoError(t, err)
	requireNoError(t, reopened.Close())
	if reopened.Registry().GetClient("lost") != nil {
		t.Error("the other directory has kept the lost revision")
	}
	n.resume(false)
	n.requireAgreement(1)
}

// Both directories have surveyed the network before either proposes its restore.
func TestConcurrentRestoresLeaveOnePermit(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.isDown["b"] = true
	first, second := n.openCopy(), n.openCopy()
	first.RestoredLedgers, second.RestoredLedgers = []string{"b"}, []string{"b"}
	_, err := first.RestoreLedgers(t.Context())
	requireNoError(t, err)
	_, err = second.RestoreLedgers(t.Context())
	if !first.Directory.HasRestorePermit("b", 1) || second.Directory.HasRestore("b", 1) || err == nil {
		t.Fatalf("the second restore gives the error %v, expected one, and a permit only in the first directory", err)
	}
}

func TestRestoreHasNoPermitBeforeItsRevisionIsCommitted(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.isDown["b"], n.isReadOnly["a"] = true, true
	operator, err := Open(t.Context(), Config{
		Directory: n.directory, RestoredLedgers: []string{"b"}, Protocols: standard.NewSet(), Ledgers: n, Logf: t.Logf,
	})
	requireNoError(t, err)
	_, err = operator.RestoreLedgers(t.Context())
	requireCode(t, err, ir.CodeUnavailable)
	requireNoError(t, operator.Close())
	if n.directory.HasRestore("b", 1) {
		t.Fatal("the directory has a permit for incarnation 1, which another directory can still restore")
	}
	n.isReadOnly["a"] = false
	n.resume(false)
	if !n.directory.HasRestorePermit("b", 1) {
		t.Fatal("the resumed restore has no permit, expected a valid one")
	}
}

// The fake ledgers spend no permit, like replicas of 635ed7f.
func TestRolloutEndsOnlyThePermitOfAnAppliedRestore(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.isDown["b"] = true
	requireNoError(t, n.restoreLedgers("b"))
	if n.resume(false); !n.directory.HasRestorePermit("b", 1) {
		t.Fatal("the permit of a stopped ledger has ended, expected a valid one")
	}
	n.isDown["b"], n.isReadOnly["b"] = false, true
	if n.resume(false); !n.directory.HasRestorePermit("b", 1) {
		t.Fatal("the permit has ended before b has the revision, expected a valid one")
	}
	n.isReadOnly["b"] = false
	if n.resume(false); n.directory.HasRestore("b", 1) {
		t.Fatal("the permit can still start incarnation 1, which b has applied")
	}
}
