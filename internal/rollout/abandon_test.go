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

// openWithoutResuming is Open, but leaves the proposal pending.
func (n *fakeNetwork) openWithoutResuming(ledgers Ledgers) *Operator {
	n.t.Helper()
	o, err := lockDirectory(n.t.Context(), Config{
		Directory: n.directory, Protocols: standard.NewSet(), Ledgers: ledgers, Logf: n.t.Logf,
	})
	requireNoError(n.t, err)
	o.states = map[ir.LedgerID]*LedgerState{}
	requireNoError(n.t, o.catchUp(n.t.Context()))
	return o
}

// abandonProposal abandons the pending proposal in a command with the sequencer a, and checks its error.
func (n *fakeNetwork) abandonProposal(ledgers Ledgers, expectedText string) {
	n.t.Helper()
	o := n.openWithoutResuming(ledgers)
	defer o.Close()
	o.Sequencer, o.IgnoresProposals = "a", true
	err := o.abandonProposal(n.t.Context(), Summary{Number: 1}, ir.Errorf(ir.CodeInvalidArgument, "no quorum"))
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
func (n *fakeNetwork) abandonDuringOutage() (original, empty []byte) {
	original = n.proposeToLedger("b")
	stopLedger := func(signed []byte) { empty, n.isDown["b"] = signed, true }
	n.abandonProposal(interceptingNetwork{n, stopLedger}, "b may still install it")
	n.sequencer = ""
	return original, empty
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
	for _, finalRevision := range []string{"original", "empty"} {
		t.Run(finalRevision, func(t *testing.T) {
			n := newFakeNetwork(t, 0)
			signed, empty := n.abandonDuringOutage()
			if finalRevision == "empty" {
				signed = empty
			}
			n.proposalTables.Clear() // Every replica restarts.
			requireCode(t, n.addClient("second"), ir.CodeUnavailable)
			n.finalizeRevision("b", signed)
			n.isDown = nil
			if finalRevision == "original" {
				requireCode(t, n.addClient("second"), ir.CodeInvalidRevision) // This discards the empty revision.
			}
			requireNoError(t, n.addClient("second"))
			n.requireAgreement(2)
		})
	}
}

func (n *fakeNetwork) finalizeRevision(name string, signed []byte) {
	n.t.Helper()
	final, err := n.registries[name].Apply(signed)
	requireNoError(n.t, err)
	n.registries[name] = final
}

// interruptAbandonment leaves the files of a command that crashes after it has discarded a proposal to the ledger
// called name, and before it signs the empty revision. Then every replica restarts.
func (n *fakeNetwork) interruptAbandonment(name string) (signed []byte) {
	signed = n.proposeToLedger(name)
	o := n.openWithoutResuming(n)
	defer o.Close()
	cause := ir.Errorf(ir.CodeInvalidArgument, "no quorum")
	requireCode(n.t, o.discardProposal(n.t.Context(), Summary{Number: 1}, cause), ir.CodeInvalidArgument)
	n.proposalTables.Clear()
	n.sequencer = ""
	return signed
}

func TestInterruptedAbandonmentReservesOnlyItsNumber(t *testing.T) {
	n := newFakeNetwork(t, 0)
	signed := n.interruptAbandonment("b")
	n.isDown["b"] = true
	requireCode(t, n.addClient("second"), ir.CodeInvalidRevision)
	requireCode(t, n.restoreLedgers("b"), ir.CodeInvalidRevision)
	n.finalizeRevision("b", signed)
	n.finalizeRevision("a", signed)
	requireNoError(t, n.addClient("second"))
}

func TestChangeUsesTheRecipientAfterAnInterruptedAbandonment(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.interruptAbandonment("b")
	n.sequencer = "b" // SubmitRevision checks which ledger gets a proposal.
	o := n.openWithoutResuming(n)
	defer o.Close()
	requireNoError(t, os.WriteFile(o.getAbandonedPath("b", ".partial"), nil, 0o600))
	requireNoError(t, o.AddClient(t.Context(), "second", registry.ClientWriter))
	n.requireAgreement(1)
}

func TestOfflineRestoreKeepsTheNumberOfAnAbandonedProposal(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.interruptAbandonment("a")
	n.isDown = map[string]bool{"a": true, "b": true}
	if err := n.restoreLedgers("a", "b"); err == nil || !strings.Contains(err.Error(), "any change with --sequencer a") {
		t.Fatalf("the error is %v, expected a refusal that names the sequencer a", err)
	}
	n.requireSavedIncarnation("a", 0)
	o, err := Open(t.Context(), Config{
		Directory: n.directory, RestoredLedgers: []string{"a", "b"}, IgnoresProposals: true,
		Protocols: standard.NewSet(), Ledgers: n, Logf: t.Logf,
	})
	requireNoError(t, err)
	defer o.Close()
	requireNoError(t, o.Revise(t.Context(), "restore", registry.Records{}))
}

// refusingNetwork refuses each revision, like a ledger on which another with its number waits for finality.
type refusingNetwork struct{ *fakeNetwork }

func (refusingNetwork) SubmitRevision(context.Context, *registry.Registry, string, []byte) error {
	return ir.Errorf(ir.CodeInvalidRevision, "the revision has number 1, expected 2")
}

func TestProposalStaysPendingIfItsRecipientRefusesTheEmptyRevision(t *testing.T) {
	n := newFakeNetwork(t, 0)
	signed := n.proposeToLedger("a")
	o := n.openWithoutResuming(refusingNetwork{n})
	cause := ir.Errorf(ir.CodeInvalidArgument, "no quorum")
	requireCode(t, o.abandonProposal(t.Context(), Summary{Number: 1}, cause), ir.CodeInvalidArgument)
	requireNoError(t, o.Close())
	n.proposalTables.Clear() // Every replica restarts.
	n.sequencer, n.isDown["a"] = "b", true
	requireNoError(t, n.restoreLedgers("a"))
	n.finalizeRevision("a", signed)
	n.isDown = nil
	n.resume(false)
	n.requireAgreement(2)
}

func TestProposalStaysPendingIfItsAbandonmentCannotBeRecorded(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.proposeToLedger("b")
	o := n.openWithoutResuming(n)
	defer o.Close()
	requireNoError(t, os.WriteFile(o.getAbandonedPath("", ""), nil, 0o600)) // Writes below it fail with ENOTDIR.
	cause := ir.Errorf(ir.CodeInvalidArgument, "no quorum")
	requireCode(t, o.abandonProposal(t.Context(), Summary{Number: 1}, cause), ir.CodeInvalidArgument)
	_, err := os.Stat(n.directory.GetProposalPath())
	requireNoError(t, err)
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
