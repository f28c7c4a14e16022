package rollout

import (
	"context"
	"os"
	"strings"
	"testing"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/standard"
	"github.com/fallowmere/hopgate/registry"
)

// proposeToLedger leaves a proposal that was sent to the ledger called name, which has not committed it.
func (n *fakeNetwork) proposeToLedger(name string) (signed []byte) {
	n.sequencer, n.isReadOnly[name] = name, true
	requireCode(n.t, n.addClient("abandoned"), ir.CodeUnavailable)
	n.isReadOnly[name] = false
	signed, err := os.ReadFile(n.directory.GetProposalPath())
	requireNoError(n.t, err)
	return signed
}

// abandonProposal abandons the pending proposal in a command with the sequencer a, and checks its error.
func (n *fakeNetwork) abandonProposal(ledgers Ledgers, expectedText string) {
	n.t.Helper()
	o, err := lockDirectory(n.t.Context(), Config{
		Directory: n.directory, Sequencer: "a", IgnoresProposals: true, Protocols: standard.NewSet(), Ledgers: ledgers,
		Logf: n.t.Logf,
	})
	requireNoError(n.t, err)
	defer o.Close()
	o.states = map[ir.LedgerID]*LedgerState{}
	requireNoError(n.t, o.catchUp(n.t.Context()))
	err = o.abandonProposal(n.t.Context(), Summary{Number: 1}, ir.Errorf(ir.CodeInvalidArgument, "no quorum"))
	requireCode(n.t, err, ir.CodeInvalidArgument)
	if !strings.Contains(err.Error(), expectedText) {
		n.t.Fatalf("the error is %q, expected it to contain %q", err, expectedText)
	}
}

// interceptingNetwork calls beforeSubmit at the start of each SubmitRevision.
type interceptingNetwork struct {
	*fakeNetwork
	beforeSubmit func(signed []byte)
}

func (n interceptingNetwork) SubmitRevision(
	ctx context.Context, dialed *registry.Registry, name string, signed []byte,
) error {
	n.beforeSubmit(signed)
	return n.fakeNetwork.SubmitRevision(ctx, dialed, name, signed)
}

// abandonDuringOutage abandons a proposal to b, which stops before it confirms the empty revision.
func (n *fakeNetwork) abandonDuringOutage() (empty []byte) {
	n.proposeToLedger("b")
	stopLedger := func(signed []byte) { empty, n.isDown["b"] = signed, true }
	n.abandonProposal(interceptingNetwork{n, stopLedger}, "b may still install it")
	n.sequencer = ""
	return empty
}

func TestEmptyRevisionTakesTheNumberOfAnAbandonedProposal(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.proposeToLedger("b")
	n.abandonProposal(n, "is discarded")
	n.requireAgreement(1)
	n.sequencer, n.isDown["b"] = "", true
	requireNoError(t, n.addClient("abandoned"))
}

func TestAbandonedProposalThatBecomesFinalIsNotForked(t *testing.T) {
	n := newFakeNetwork(t, 0)
	final, err := n.registries["b"].Apply(n.proposeToLedger("b"))
	requireNoError(t, err)
	n.abandonProposal(interceptingNetwork{n, func([]byte) { n.registries["b"] = final }}, "b may still install it")
	n.resume(false)
	n.requireAgreement(1)
}

func TestAbandonedProposalWithTwoRecipientsGetsNoEmptyRevision(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.proposeToLedger("b")
	n.proposeToLedger("a")
	n.proposalTables.Clear() // Every replica restarts.
	n.abandonProposal(n, "a, b may still install it")
	n.requireAgreement(0)
}

func TestEmptyRevisionDoesNotIgnoreTheProposalOfAnotherCopy(t *testing.T) {
	n := newFakeNetwork(t, 0)
	other := n.openCopy()
	n.proposeToLedger("b")
	other.IgnoresProposals, n.isReadOnly["a"] = true, true
	requireCode(t, other.AddClient(t.Context(), "second", registry.ClientWriter), ir.CodeUnavailable)
	n.abandonProposal(n, "b may still install it")
	n.requireAgreement(0)
}

func TestUnconfirmedEmptyRevisionIsNotForkedAfterARestart(t *testing.T) {
	n := newFakeNetwork(t, 0)
	final, err := n.registries["b"].Apply(n.abandonDuringOutage())
	requireNoError(t, err)
	n.registries["b"] = final
	n.proposalTables.Clear() // Every replica restarts.
	requireNoError(t, n.addClient("second"))
	n.isDown = nil
	n.resume(false)
	n.requireAgreement(2)
}

func TestResumeSendsAnUnconfirmedEmptyRevisionToItsRecipient(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.abandonDuringOutage()
	n.sequencer, n.isDown = "b", nil // SubmitRevision checks which ledger gets a proposal.
	o, err := Open(t.Context(), Config{Directory: n.directory, Protocols: standard.NewSet(), Ledgers: n, Logf: t.Logf})
	requireNoError(t, err)
	defer o.Close()
	requireNoError(t, o.Resume(t.Context(), Activation{}, false))
	n.requireAgreement(1)
}

func TestRemedyForAnAbandonedProposalIsItsSequencer(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.abandonDuringOutage()
	for _, err := range []error{n.addClient("second"), n.restoreLedgers("b")} {
		requireCode(t, err, ir.CodeUnavailable)
		if text := err.Error(); strings.Contains(text, "resume --") || !strings.Contains(text, "--sequencer b") {
			t.Errorf("the error is %q, expected --sequencer b and no resumption at another sequencer", text)
		}
	}
	n.sequencer, n.isDown = "b", nil
	requireNoError(t, n.addClient("second"))
	n.requireAgreement(2)
	n.sequencer, n.isDown = "", map[string]bool{"b": true}
	requireNoError(t, n.restoreLedgers("b"))
}

func TestKnownIssueUndecidedAbandonedProposalBlocksARestore(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.abandonDuringOutage()
	err := n.restoreLedgers("b")
	knownissue.Expect(t, err != nil && strings.Contains(err.Error(), "--ignore-proposals"),
		"a sequencer that stops while its proposal is abandoned cannot be restored without --ignore-proposals")
}

func TestKnownIssueAbandonedProposalWithTwoRecipientsBlocksChanges(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.proposeToLedger("b")
	n.proposeToLedger("a")
	n.abandonProposal(n, "a, b may still install it")
	err := n.addClient("second")
	knownissue.Expect(t, err != nil && strings.Contains(err.Error(), "--ignore-proposals"),
		"after an abandoned proposal that two sequencers received, the next change needs --ignore-proposals")
}

func TestRemedyForTwoRecipientsIsToIgnoreTheProposal(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.proposeToLedger("b")
	n.proposeToLedger("a")
	n.abandonProposal(n, "a, b may still install it")
	if err := n.addClient("second"); err == nil || strings.Contains(err.Error(), "--sequencer") {
		t.Errorf("the error is %v, expected a refusal without --sequencer, which cannot work", err)
	}
	o, err := Open(t.Context(), Config{
		Directory: n.directory, IgnoresProposals: true, Protocols: standard.NewSet(), Ledgers: n, Logf: t.Logf,
	})
	requireNoError(t, err)
	defer o.Close()
	requireNoError(t, o.AddClient(t.Context(), "second", registry.ClientWriter))
	n.requireAgreement(1)
}
