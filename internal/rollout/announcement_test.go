package rollout

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/probe"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func (n *fakeNetwork) getProposalTable(replicaName string) *probe.ProposalTable {
	table, _ := n.proposalTables.LoadOrStore(replicaName, &probe.ProposalTable{})
	return table.(*probe.ProposalTable)
}

func TestTwoSequencersDoNotForkTheRegistryBeforeFinality(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other := n.openCopy()
	finalizeProposal := n.proposeWithoutFinality()
	n.sequencer, other.Sequencer = "b", "b"
	err := other.AddClient(t.Context(), "second", registry.ClientWriter)
	requireCode(t, err, ir.CodeInvalidRevision)
	if text := err.Error(); !strings.Contains(text, "--sequencer a") || !strings.Contains(text, "is discarded") {
		t.Errorf("the error is %q, expected a discarded change and the remedy", text)
	}
	finalizeProposal()
	n.resume(false)
	n.requireAgreement(1)
}

func TestChangeUsesTheReachableSequencerOfAPendingProposal(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other := n.openCopy()
	n.sequencer, n.isReadOnly["b"] = "b", true
	requireCode(t, n.addClient("abandoned"), ir.CodeUnavailable)
	n.isReadOnly = nil
	requireNoError(t, other.AddClient(t.Context(), "second", registry.ClientWriter))
	n.sequencer = "a" // SubmitRevision checks which ledger gets a proposal.
	requireNoError(t, other.AddClient(t.Context(), "third", registry.ClientWriter))
	requireCode(t, n.addClient("fourth"), ir.CodeInvalidRevision)
	n.requireAgreement(2)
}

func TestDefaultSequencerDoesNotForkAPendingProposalOfASubstitute(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other := n.openCopy()
	n.sequencer, other.Sequencer, n.isReadOnly["b"] = "b", "a", true
	requireCode(t, n.addClient("first"), ir.CodeUnavailable)
	requireCode(t, other.AddClient(t.Context(), "second", registry.ClientWriter), ir.CodeInvalidRevision)
	n.isReadOnly = nil
	n.resume(false) // The discarded proposal is withdrawn, so it does not block the first.
	n.requireAgreement(1)
}

func TestResumeCommitsNoProposalOfAnotherCopy(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other := n.openCopy()
	n.isReadOnly["a"] = true
	_, err := n.runChange(func(o *Operator) error { return o.RotateOperators(t.Context()) })
	requireCode(t, err, ir.CodeUnavailable)
	n.sequencer, other.Sequencer, n.isDown["a"] = "b", "b", true
	requireNoError(t, other.Resume(t.Context(), Activation{}, false))
	n.requireAgreement(0)
	requireCode(t, other.AddClient(t.Context(), "second", registry.ClientWriter), ir.CodeInvalidRevision)
	other.IgnoresProposals = true
	requireNoError(t, other.Revoke(t.Context(), selectValidators(other), Revocation{}))
}

func TestProposalToADeadSequencerIsResumedInItsDirectory(t *testing.T) {
	n := newFakeNetwork(t, 0)
	finalizeProposal := n.proposeWithoutFinality()
	n.sequencer, n.isDown["a"] = "b", true
	requireNoError(t, n.restoreLedgers("a"))
	finalizeProposal()
	n.isDown, n.isReadOnly = nil, nil
	n.resume(false)
	n.requireAgreement(2)
}

// A restored ledger continues from its most advanced disk, which may have the proposal.
func TestRestoreKeepsTheNumberOfAProposalToItsLedger(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other := n.openCopy()
	n.proposeWithoutFinality()
	n.sequencer, other.Sequencer, other.RestoredLedgers, n.isDown["a"] = "b", "b", []string{"a"}, true
	requireCode(t, other.Revise(t.Context(), "restore", registry.Records{}), ir.CodeInvalidRevision)
	other.IgnoresProposals = true
	requireNoError(t, other.Revise(t.Context(), "restore", registry.Records{}))
}

// lossyNetwork drops each request that only withdraws announcements.
type lossyNetwork struct{ *fakeNetwork }

func (n lossyNetwork) FetchStatus(
	ctx context.Context, process *registry.Process, request probe.StatusRequest,
) (probe.Status, error) {
	if request.Proposals != nil && request.Proposals.Announced.Number == 0 && len(request.Proposals.Withdrawn) > 0 {
		return probe.Status{}, context.DeadlineExceeded
	}
	return n.fakeNetwork.FetchStatus(ctx, process, request)
}

func TestDiscardedProposalStaysDiscardedAfterALostWithdrawal(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other := n.openCopy()
	n.sequencer, other.Sequencer, n.isReadOnly["b"], other.Ledgers = "b", "a", true, lossyNetwork{n}
	requireCode(t, n.addClient("first"), ir.CodeUnavailable)
	requireCode(t, other.AddClient(t.Context(), "discarded", registry.ClientWriter), ir.CodeInvalidRevision)
	other.Sequencer, n.isReadOnly = "b", nil
	requireNoError(t, other.Resume(t.Context(), Activation{}, false))
	n.requireAgreement(0)
	requireNoError(t, other.AddClient(t.Context(), "second", registry.ClientWriter))
}

// Discarding the rotation would delete its key, although ledger a still commits it.
func TestConflictDiscardsNoProposalThatWasSent(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other := n.openCopy()
	n.isReadOnly["a"], other.Sequencer, other.Ledgers = true, "b", lossyNetwork{n}
	_, err := n.runChange(func(o *Operator) error { return o.RotateOperators(t.Context()) })
	requireCode(t, err, ir.CodeUnavailable)
	signed, err := os.ReadFile(n.directory.GetProposalPath())
	requireNoError(t, err)
	requireCode(t, other.AddClient(t.Context(), "discarded", registry.ClientWriter), ir.CodeInvalidRevision)
	for range 2 {
		requireCode(t, n.addClient("second"), ir.CodeUnavailable)
	}
	n.registries["a"], err = n.registries["a"].Apply(signed)
	requireNoError(t, err)
	n.isReadOnly = nil
	requireNoError(t, n.addClient("second"))
}

func TestInvalidAnnouncementBlocksNoChange(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other := n.openCopy()
	n.proposeWithoutFinality()
	redirected := n.getProposalTable("b-r1").Update(&probe.ProposalRequest{})[0]
	redirected.Sequencer = "b"
	for _, forged := range []probe.Proposal{redirected, {ID: "unsigned", Number: 1, Sequencer: "b"}} {
		n.getProposalTable("b-r1").Update(&probe.ProposalRequest{Announced: forged})
	}
	n.isReadOnly = nil
	requireNoError(t, other.AddClient(t.Context(), "second", registry.ClientWriter))
}

// cancelingNetwork interrupts a command during its announcement.
type cancelingNetwork struct {
	*fakeNetwork
	cancel context.CancelFunc
}

func (n cancelingNetwork) FetchStatus(
	ctx context.Context, process *registry.Process, request probe.StatusRequest,
) (probe.Status, error) {
	if request.Proposals != nil {
		n.cancel()
	}
	return n.fakeNetwork.FetchStatus(ctx, process, request)
}

func TestDiscardWithdrawsTheAnnouncementForAnEarlierSequencer(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other := n.openCopy()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	other.Ledgers = cancelingNetwork{n, cancel}
	if err := other.AddClient(ctx, "interrupted", registry.ClientWriter); !errors.Is(err, context.Canceled) {
		t.Fatalf("the error is %v, expected a cancellation", err)
	}
	n.proposeWithoutFinality()
	n.sequencer, other.Sequencer, n.isReadOnly = "b", "b", nil
	requireCode(t, other.resumeProposal(t.Context()), ir.CodeInvalidRevision)
	n.resume(false)
	n.requireAgreement(1)
}
