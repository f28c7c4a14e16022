package rollout

import (
	"context"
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
	if ledger == nil || !n.hasRunningReplica[ledger.Name] {
		return status, ir.Errorf(ir.CodeUnavailable, "%s is down", process.Name)
	}
	if current := n.registries[ledger.Name]; request.RequestedNumber <= current.Revision() {
		status.RequestedRevision = current.Revisions()[request.RequestedNumber-1]
	}
	return status, nil
}

func TestSubstituteSequencerDefersToAReachableLedger(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.sequencer = "b"
	requireNoError(t, n.addClient("first")) // SubmitRevision checks that a gets the proposal.
	n.isReadOnly["a"] = true
	requireNoError(t, n.addClient("second"))
	n.isReadOnly = nil
	n.resume(false)
	n.requireAgreement(2)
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
