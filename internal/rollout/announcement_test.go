package rollout

import (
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
	if text := err.Error(); !strings.Contains(text, "resume --sequencer b") || !strings.Contains(text, "is discarded") {
		t.Errorf("the error is %q, expected a discarded change and the remedy", text)
	}
	finalizeProposal()
	n.resume(false)
	n.requireAgreement(1)
}

func TestDefaultSequencerDoesNotForkAPendingProposalOfASubstitute(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other := n.openCopy()
	n.sequencer, n.isReadOnly["b"] = "b", true
	requireCode(t, n.addClient("first"), ir.CodeUnavailable)
	requireCode(t, other.AddClient(t.Context(), "second", registry.ClientWriter), ir.CodeInvalidRevision)
	n.isReadOnly = nil
	n.resume(false) // The discarded proposal is withdrawn, so it does not block the first.
	n.requireAgreement(1)
}

func TestResumeCommitsAnotherCopysProposalToADeadSequencer(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other := n.openCopy()
	finalizeProposal := n.proposeWithoutFinality()
	n.sequencer, other.Sequencer, n.isDown["a"] = "b", "b", true
	requireCode(t, other.AddClient(t.Context(), "second", registry.ClientWriter), ir.CodeInvalidRevision)
	requireNoError(t, other.Resume(t.Context(), Activation{}, false))
	requireNoError(t, other.AddClient(t.Context(), "second", registry.ClientWriter))
	finalizeProposal()
	n.isDown, n.isReadOnly = nil, nil
	n.resume(false)
	n.requireAgreement(2)
}

func TestInvalidAnnouncementBlocksNoChange(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.proposeWithoutFinality()
	own, err := os.ReadFile(n.directory.GetProposalPath())
	requireNoError(t, err)
	unsigned := []byte("unsigned")
	for name, signed := range map[string][]byte{"b-r1": unsigned, "b-r2": own} {
		request := probe.ProposalRequest{Announced: probe.NewProposal(1, unsigned, "b"), AnnouncedRevision: signed}
		n.getProposalTable(name).Update(&request)
	}
	n.isReadOnly = nil
	n.resume(false)
	n.requireAgreement(1)
}

func TestProposalToARestoredSequencerBlocksNoChange(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other := n.openCopy()
	n.proposeWithoutFinality()
	n.sequencer, other.Sequencer, other.RestoredLedgers, n.isDown["a"] = "b", "b", []string{"a"}, true
	requireNoError(t, other.AddClient(t.Context(), "second", registry.ClientWriter))
}
