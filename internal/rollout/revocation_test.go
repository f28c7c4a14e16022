package rollout

import (
	"os"
	"testing"

	"github.com/fallowmere/hopgate/internal/keys"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func (n *fakeNetwork) revokeCertificates(names ...string) error {
	_, err := n.runChange(func(o *Operator) error { return o.RevokeCertificates(n.t.Context(), names) })
	return err
}

// loadIdentity returns the subject of the directory's certificate of the process called name.
func (n *fakeNetwork) loadIdentity(name string) keys.Identity {
	n.t.Helper()
	credentials, err := n.directory.LoadProcessCredentials(name)
	requireNoError(n.t, err)
	return credentials.Identity()
}

func TestRevocationEndsTheKeysInEveryEpoch(t *testing.T) {
	for _, isRevokedAlready := range []bool{false, true} {
		n := newFakeNetwork(t, 0)
		_, err := n.runChange(func(o *Operator) error {
			// As in a replacement, epoch 2 keeps three keys of epoch 1.
			var change keyChange
			keySet := change.addKeySet(o.current.GetKeySet("a-validators"))
			change.appendEpoch(o.current, keySet, []string{"a-r4"}, 0)
			keySet.Active, keySet.Epochs[0].Revoked = 2, isRevokedAlready
			return o.reviseKeys(t.Context(), "replace one key", &change)
		})
		requireNoError(t, err)
		_, err = n.runChange(func(o *Operator) error {
			return o.Revoke(t.Context(), selectValidators(o), Revocation{Epoch: 1})
		})
		requireNoError(t, err)
		n.requireEpochs("revoked revoked active")
	}
}

func TestRevocationEndsTheCertificateOfAnInterruptedOne(t *testing.T) {
	n := newFakeNetwork(t, 0)
	n.isReadOnly["a"] = true
	requireCode(t, n.revokeCertificates("b-r1"), ir.CodeUnavailable)
	requireNoError(t, os.Remove(n.directory.GetProposalPath()))
	n.isReadOnly["a"] = false
	stolen := n.loadIdentity("b-r1")
	requireNoError(t, n.revokeCertificates("b-r1"))
	minGeneration := n.registries["b"].GetGeneration("b-r1")
	if issued := n.loadIdentity("b-r1"); stolen.Generation >= minGeneration || issued.Generation != minGeneration {
		t.Errorf("the old certificate has generation %d and the new one %d, and the registry requires %d",
			stolen.Generation, issued.Generation, minGeneration)
	}
}

func TestRevocationOfALeadersCertificateReachesItsLedger(t *testing.T) {
	for _, leader := range []string{"a-r1", "b-r1"} {
		t.Run(leader, func(t *testing.T) {
			n := newFakeNetwork(t, 4)
			requireNoError(t, n.revokeCertificates(leader))
			n.requireAgreement(1)
		})
	}
}

func TestStatusShowsAnUncommittedProposal(t *testing.T) {
	n := newFakeNetwork(t, 0)
	getStatus := func() *Status {
		current, states, err := Survey(t.Context(), n, n.registries["b"])
		requireNoError(t, err)
		status := NewStatus(current, states)
		requireNoError(t, status.AddProposal(n.directory, current))
		return status
	}
	n.isReadOnly["a"] = true
	requireCode(t, n.addClient("shop"), ir.CodeUnavailable)
	expected := Summary{Number: 1, Description: "add client shop"}
	if status := getStatus(); status.Complete || status.Proposal == nil || *status.Proposal != expected {
		t.Fatalf("the status is %+v, expected an incomplete one with the proposal %+v", status, expected)
	}
	n.isReadOnly["a"] = false
	n.resume(false)
	if status := getStatus(); !status.Complete || status.Proposal != nil {
		t.Errorf("the status is %+v, expected a complete one", status)
	}
}

// checkLeader fails like a client with the registry dialed that refuses the leader of the ledger called name.
// The first replica leads, with its first certificate, until the ledger has a revision that revokes that.
func (n *fakeNetwork) checkLeader(dialed *registry.Registry, name string) error {
	leader := name + "-r1"
	if dialed != nil && dialed.GetGeneration(leader) > n.registries[name].GetGeneration(leader) {
		return ir.Errorf(ir.CodeUnavailable, "the certificate of %s is revoked", leader)
	}
	return nil
}
