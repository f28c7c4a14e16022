package rollout

import (
	"context"
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/netdir"
	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func (n *fakeNetwork) FetchStatus(
	_ context.Context, process *registry.Process, request probe.StatusRequest,
) (status probe.Status, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if process.Role != registry.RoleReplica && n.areAgentsOutdated {
		return status, probe.ErrStatusUnsupported
	}
	ledger := netdir.MapReplicasToLedgers(n.registries["a"])[process.Name]
	if request.Proposals != nil && ledger != nil && (!n.isDown[ledger.Name] || n.hasRunningReplica[ledger.Name]) {
		status.Proposals = n.getProposalTable(process.Name).Update(request.Proposals)
		return status, nil
	}
	if ledger == nil || !n.hasRunningReplica[ledger.Name] {
		return status, ir.Errorf(ir.CodeUnavailable, "%s is down", process.Name)
	}
	if current := n.registries[ledger.Name]; request.RequestedNumber <= current.Revision() {
		status.RequestedRevision = current.Revisions()[request.RequestedNumber-1]
	}
	return status, nil
}

// proposeWithoutFinality adds a client while ledger a confirms nothing. The result makes a install that revision,
// unless it has another by then.
func (n *fakeNetwork) proposeWithoutFinality() (finalizeProposal func()) {
	n.isReadOnly["a"] = true
	requireCode(n.t, n.addClient("first"), ir.CodeUnavailable)
	signed, err := os.ReadFile(n.directory.GetProposalPath())
	requireNoError(n.t, err)
	return func() {
		if next, err := n.registries["a"].Apply(signed); err == nil {
			n.registries["a"] = next
		}
	}
}

func TestNamedSequencerAloneGetsTheProposal(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.sequencer, n.isReadOnly["b"] = "b", true
	requireCode(t, n.addClient("first"), ir.CodeUnavailable)
	n.requireAgreement(0)
	n.isReadOnly = map[string]bool{"a": true}
	requireNoError(t, n.addClient("second"))
	n.isReadOnly = nil
	n.resume(false)
	n.requireAgreement(2)
}

func TestProposalThatALedgerMayInstallIsNotReportedAsDiscarded(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		n := newFakeNetwork(t, 0)
		other := n.openCopy()
		n.proposeWithoutFinality()
		n.proposalTables.Clear() // Every replica restarts.
		n.sequencer, other.Sequencer, n.isDown["a"] = "b", "b", isDown
		requireNoError(t, other.AddClient(t.Context(), "second", registry.ClientWriter))
		err := n.addClient("third")
		requireCode(t, err, ir.CodeInvalidRevision)
		if text := err.Error(); strings.Contains(text, "is discarded") || !strings.Contains(text, "a may still install") {
			t.Errorf("the error is %q, expected an unknown outcome on ledger a", text)
		}
		requireNoError(t, n.addClient("third"))
	}
}

func TestProposalWhoseRecipientHasAnotherRevisionIsReportedAsDiscarded(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other := n.openCopy()
	n.proposeWithoutFinality()
	n.isReadOnly = nil
	requireNoError(t, other.AddClient(t.Context(), "second", registry.ClientWriter))
	if err := n.addClient("third"); err == nil || !strings.Contains(err.Error(), "is discarded") {
		t.Errorf("the error is %v, expected a discarded change", err)
	}
}

func TestRevisionOfASubstituteSequencerAfterTheSurveyIsNotForked(t *testing.T) {
	for _, wasDown := range []bool{false, true} {
		n := newFakeNetwork(t, 0)
		n.isDown["b"] = wasDown
		other := n.openCopy()
		n.isDown, n.sequencer = map[string]bool{"a": true}, "b"
		requireNoError(t, n.addClient("first"))
		n.isDown, n.hasRunningReplica = nil, map[string]bool{"b": wasDown}
		requireCode(t, other.AddClient(t.Context(), "second", registry.ClientWriter), ir.CodeInvalidRevision)
		n.resume(false)
		n.requireAgreement(1)
	}
}

func TestRevisionOfALedgerWithoutAQuorumIsNotForked(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.isDown["b"] = true
	other := n.openCopy()
	requireNoError(t, other.AddClient(t.Context(), "first", registry.ClientWriter))
	requireNoError(t, other.AddClient(t.Context(), "second", registry.ClientWriter))
	n.isDown, n.hasRunningReplica, n.sequencer = map[string]bool{"a": true}, map[string]bool{"a": true}, "b"
	requireNoError(t, n.addClient("third"))
	n.isDown = nil
	n.resume(false)
	n.requireAgreement(3)
}

// No process that the second directory reaches has the first revision.
func TestKnownIssueTwoSequencersForkThePartitionedRegistry(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.isDown = map[string]bool{"b": true}
	requireNoError(t, n.openCopy().AddClient(t.Context(), "first", registry.ClientWriter))
	n.isDown, n.sequencer = map[string]bool{"a": true}, "b"
	isForked := n.addClient("second") == nil
	if n.isDown = nil; isForked {
		requireCode(t, n.addClient("third"), ir.CodeInvalidRevision)
	}
	knownissue.Expect(t, isForked, "with --sequencer, two directories commit different revisions 1")
}

func TestLedgerIsNotAddedBesideAgentsOfAnEarlierRelease(t *testing.T) {
	n := newFakeNetwork(t, 4)
	n.areAgentsOutdated = true
	_, err := n.runChange(func(o *Operator) error {
		return o.Extend(t.Context(), []topology.Ledger{{Name: "c", Replicas: 4}}, nil, Activation{})
	})
	requireCode(t, err, ir.CodeInvalidArgument)
	n.requireAgreement(0)
}
