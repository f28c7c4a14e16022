package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/registry"
)

// revokeProposers revokes the first epoch of the proposers of alpha's link, on beta and then on alpha.
func (n *pair) revokeProposers() {
	n.t.Helper()
	proposers := n.getAlphaProfile().KeySets[optimistic.RoleProposer]
	revoked := n.addSecondEpoch(*proposers, func(first *registry.Epoch) { first.Revoked = true })
	n.installRevision(beta, registry.Records{KeySets: []registry.KeySet{revoked}})
	n.submitTransaction(alpha, &ir.RevisionTransaction{Revision: n.current.Revisions()[0]})
	n.waitUntil("alpha has the revocation", func() bool { return n.GetGateway(alpha).GetRegistry().Revision() == 1 })
}

func TestForgedClaimOfRevokedKeysDoesNotDelayARestart(t *testing.T) {
	t.Parallel()
	n := startPair(t, "optimistic")
	n.exchangeMessages()
	n.World.RunFor(time.Minute)
	n.requireCode("", beta, n.SignOperations(beta, &ir.Reconcile{})) // It advances the block time.
	n.forgeClaim()
	n.revokeProposers()
	n.World.RunFor(10 * time.Second)
	n.restartFrom(n.backUpAlpha())
	n.callAlpha()
	n.startAll(n.listReplicas(beta))
	n.restartFrom(n.backUpAlpha())
	n.callAlpha()
}

func TestLostClaimOfRevokedKeysPreventsService(t *testing.T) {
	saveLostMessage := func(n *pair) {
		n.saveMessage(alpha, "lost")
		n.World.RunFor(time.Second)
	}
	forgeBackdatedClaim := func(n *pair) { n.forgeClaimAt(1) }
	for name, steps := range map[string][]func(*pair){
		"without a forged claim":   {saveLostMessage},
		"before a backdated claim": {saveLostMessage, forgeBackdatedClaim},
		"after a backdated claim":  {forgeBackdatedClaim, saveLostMessage},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, disks := startWithoutCheckpoints(t, "optimistic")
			n.powerOff(n.listRelayers())
			for _, runStep := range steps {
				runStep(n)
			}
			n.revokeProposers()
			n.requireDetectedRollback(disks)
			n.World.Filter = nil
			n.startAll(n.listReplicas(beta))
			n.startAll(n.listRelayers()) // They must get no checkpoint of the block in which the waiting alpha revokes.
			if n.World.RunUntil(func() bool { return n.GetLeader(alpha) != "" }, time.Minute) {
				t.Fatal("alpha serves after the restart of beta and the relayers, expected it to wait")
			}
		})
	}
}

func TestBackdatedClaimAfterTheFirstStartDoesNotOutlastItsRevocation(t *testing.T) {
	t.Parallel()
	n := startPair(t, "optimistic")
	n.exchangeMessages()
	n.World.RunFor(10 * time.Second)
	n.forgeClaimAt(1)
	n.revokeProposers()
	n.World.RunFor(10 * time.Second)
	n.restartFrom(n.backUpAlpha())
	n.callAlpha()
}
