package virtualnet_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/forge"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/committee"
	"github.com/fallowmere/hopgate/protocol/optimistic"
	"github.com/fallowmere/hopgate/registry"
	"github.com/fallowmere/hopgate/signature"
)

func (n *pair) getAlphaProfile() *registry.Profile { return n.Registry.GetOutbound(alpha)[0] }

// newForge returns a Forge with the first keys of every process.
func (n *pair) newForge() forge.Forge {
	keys := signature.Keyring{}
	for _, keyring := range n.ProcessKeys {
		maps.Copy(keys, keyring)
	}
	return forge.Forge{Registry: n.Registry, Keyring: keys}
}

// startWithoutCheckpoints returns an idle pair whose relayers submit no more checkpoints, and a backup of alpha.
func startWithoutCheckpoints(t *testing.T, protocol string) (*pair, backup) {
	t.Helper()
	n := startPair(t, protocol)
	n.exchangeMessages()
	n.World.RunFor(time.Minute)
	n.World.Filter = dropCheckpoints
	return n, n.backUpAlpha()
}

// waitForAdmittedBatch sends a message from alpha, and returns when the leader of beta has admitted its batch.
func (n *pair) waitForAdmittedBatch() {
	n.t.Helper()
	n.saveMessage(alpha, "lost")
	link := n.getAlphaProfile().ID
	before := n.GetGateway(beta).GetInbound(link).Admitted
	n.waitUntil("beta admits the batch", func() bool { return n.GetGateway(beta).GetInbound(link).Admitted > before })
}

// requireDetectedRollback starts alpha from disks without relayers. It must report rolled_back and never serve.
func (n *pair) requireDetectedRollback(disks backup) {
	n.t.Helper()
	n.powerOff(n.listRelayers())
	n.restartFrom(disks)
	isServing := func() bool { return n.GetGateway(alpha) != nil && !n.GetGateway(alpha).IsStopped() }
	if n.World.RunUntil(isServing, 20*time.Second) {
		n.t.Fatal("alpha serves after its rollback")
	}
	_, blockers := n.findWaitingLeader(alpha)
	if n.GetGateway(alpha) == nil && !slices.ContainsFunc(blockers, isContradiction) {
		n.t.Fatalf("alpha waits for %+v, expected a stop or a refusal with rolled_back", blockers)
	}
}

func isContradiction(blocker witness.Blocker) bool {
	return blocker.Refusal != nil && blocker.Refusal.Code == ir.CodeRolledBack
}

// requireServiceAfterRestore restores alpha, and restarts it before and after the relayers have repaired its links.
func (n *pair) requireServiceAfterRestore() {
	n.t.Helper()
	if n.GetLeader(beta) == "" {
		n.skipWitness(beta, alpha) // `ledger restore` does this.
	}
	n.signRestore(beta)
	n.startAll(n.listReplicas(alpha))
	n.waitUntil("alpha is restored", func() bool {
		return n.GetGateway(alpha) != nil && n.getOverview(alpha).Restore.Incarnation == 1
	})
	n.startAll(slices.Concat(n.listReplicas(alpha), n.listRelayers()))
	n.waitUntil("alpha has the stream ends", func() bool {
		return n.GetGateway(alpha) != nil && len(n.GetGateway(alpha).ListPendingSources()) == 0
	})
	n.exchangeMessages()
	n.startAll(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta)))
	n.exchangeMessages()
}

func TestDeliveryOfALostBlockPreventsService(t *testing.T) {
	for name, advance := range map[string]func(n *pair){
		"admitted": func(*pair) {},
		"committed before a restart": func(n *pair) {
			n.World.RunFor(150 * time.Millisecond)
			n.startAll(n.listReplicas(beta))
		},
		"applied before a restart": func(n *pair) {
			n.World.RunFor(time.Minute)
			n.startAll(n.listReplicas(beta))
		},
	} {
		for _, protocol := range []string{"light_client", "committee", "optimistic"} {
			t.Run(protocol+"/"+name, func(t *testing.T) {
				t.Parallel()
				n, disks := startWithoutCheckpoints(t, protocol)
				n.waitForAdmittedBatch()
				n.powerOff(n.listRelayers())
				advance(n)
				n.requireDetectedRollback(disks)
				n.requireServiceAfterRestore()
			})
		}
	}
}

func TestDeliveryThatWaitsForFinalityPreventsService(t *testing.T) {
	for _, protocol := range []string{"light_client", "committee", "optimistic"} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isRestarted=%t", protocol, isRestarted), func(t *testing.T) {
				t.Parallel()
				n := startTopology(t, `
ledgers: [{name: alpha, replicas: 4, finality_delay_ms: 200}, {name: beta, replicas: 4, finality_delay_ms: 20000}]
links: [{between: [alpha, beta], protocol: `+protocol+`}]`)
				n.World.Filter = dropCheckpoints
				n.callAlpha()
				disks := n.backUpAlpha()
				n.saveMessage(alpha, "lost")
				if n.World.RunFor(2 * time.Second); isRestarted { // The delivery is replicated within the span of an entry, 1 s.
					n.powerOff(n.listReplicas(alpha))
					n.startAll(n.listReplicas(beta))
				}
				n.requireDetectedRollback(disks)
			})
		}
	}
}

func TestClaimOfALostBlockPreventsService(t *testing.T) {
	n, disks := startWithoutCheckpoints(t, "optimistic")
	n.powerOff(n.listRelayers())
	n.saveMessage(alpha, "lost")
	n.World.RunFor(time.Minute)
	n.startAll(n.listReplicas(beta))
	n.requireDetectedRollback(disks)
	n.requireServiceAfterRestore()
}

func TestSettlementDeliveryOfALostBlockPreventsService(t *testing.T) {
	n, _ := startWithoutCheckpoints(t, "committee")
	paused := *n.getAlphaProfile().Link
	paused.Paused = true
	n.powerOff(n.listRelayers())
	send := &ir.Send{Destination: beta, Application: "inbox", Timeout: 10 * ir.Second}
	id := n.submitTransaction(alpha, n.SignOperations(alpha, send)).Results[0].Sent[0]
	n.installRevision(beta, registry.Records{Links: []registry.Link{paused}})
	n.requireCode("", alpha, &ir.RevisionTransaction{Revision: n.current.Revisions()[0]})
	disks := n.backUpAlpha()
	n.startAll(n.listRelayers())
	if verdict := n.waitForVerdict(id); verdict != ir.VerdictExpired {
		t.Fatalf("the verdict is %s, expected expired", verdict)
	}
	n.requireDetectedRollback(disks)
}

func TestCursorOfALostBlockPreventsService(t *testing.T) {
	n, disks := startWithoutCheckpoints(t, "light_client")
	n.waitForVerdict(n.saveMessage(beta, "consumed by a lost block"))
	n.powerOff(n.listRelayers())
	link := n.getAlphaProfile().ID.Reverse()
	cursor := ir.Cursor{Link: link, Sequence: n.GetGateway(alpha).GetInbound(link).Admitted}
	n.requireCode("", beta, &ir.CursorTransaction{Cursor: cursor, Certificate: n.forgeCertificate(alpha, cursor)})
	n.requireDetectedRollback(disks)
	n.requireServiceAfterRestore()
}

func TestDeposedLeaderOfAWitnessConfirmsNothing(t *testing.T) {
	n, disks := startWithoutCheckpoints(t, "light_client")
	deposed := n.GetLeader(beta)
	others := slices.DeleteFunc(slices.Clone(n.listReplicas(beta)), func(name string) bool { return name == deposed })
	n.World.Filter = func(from, to string, _ []byte) bool { return from != deposed && to != deposed }
	n.World.Pause(deposed)
	n.waitForExecution(n.saveMessage(alpha, "lost"))
	n.powerOff(others)
	n.World.After(2*time.Second, func() {
		n.World.Filter = nil
		n.World.Resume(deposed)
	})
	n.World.After(10*time.Second, func() { n.startAll(others) })
	n.requireDetectedRollback(disks)
}

func TestRestartAfterADeliveryReportsNoContradiction(t *testing.T) {
	for _, protocol := range []string{"light_client", "committee", "optimistic"} {
		n, _ := startWithoutCheckpoints(t, protocol)
		n.waitForAdmittedBatch()
		n.restartFrom(n.backUpAlpha())
		if !n.World.RunUntil(func() bool {
			if _, blockers := n.findWaitingLeader(alpha); slices.ContainsFunc(blockers, isContradiction) {
				t.Fatalf("with %s, alpha has the refusal %v", protocol, blockers[0].Refusal)
			}
			return n.GetLeader(alpha) != ""
		}, time.Second) {
			t.Errorf("with %s, alpha does not serve 1 s of virtual time after its restart", protocol)
		}
		n.exchangeMessages()
	}
}

// forgeDelivery makes beta accept a batch whose checkpoint alpha never had, and returns the key set that signed it.
func (n *pair) forgeDelivery() *registry.KeySet {
	n.forgeDeliveryAt(n.getOverview(beta).Time)
	return n.getAlphaProfile().KeySets[committee.RoleAttestor]
}

// forgeClaim is forgeDelivery for the claim of one proposer.
func (n *pair) forgeClaim() *registry.KeySet { return n.forgeClaimAt(n.getOverview(beta).Time) }

func (n *pair) forgeClaimAt(blockTime ir.Time) *registry.KeySet {
	return n.forgeClaimOf(1e6, blockTime)
}

func (n *pair) forgeClaimOf(height uint64, blockTime ir.Time) *registry.KeySet {
	profile := n.getAlphaProfile()
	keySet := profile.KeySets[optimistic.RoleProposer]
	forged := ir.Checkpoint{Ledger: alpha, Height: height, Time: blockTime, Root: ir.Hash{1}}
	body, signer := optimistic.NewClaim(0, []ir.Checkpoint{forged}), ir.Quorum{Epoch: 1}
	key := n.ProcessKeys[keySet.Members[1]][keySet.Epochs[0].Keys[1]]
	signer.Add(1, key.Sign(body.Hash(n.Registry.Network(), profile.ID)))
	n.requireCode("", beta, &ir.ProtocolTransaction{Link: profile.ID, Body: body.Encode(signer)})
	return keySet
}

func TestForgedCheckpointWithoutCertificateOnlyDelaysARestart(t *testing.T) {
	for name, repair := range map[string]func(*pair, registry.KeySet){
		"skip": func(n *pair, _ registry.KeySet) {
			n.skipWitness(alpha, beta)
			n.exchangeMessages()
		},
		"revocation": func(n *pair, stolen registry.KeySet) {
			stolen = n.addSecondEpoch(stolen, func(first *registry.Epoch) { first.Revoked = true })
			n.installRevision(beta, registry.Records{KeySets: []registry.KeySet{stolen}})
			n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockAnswer})
			n.skipWitness(alpha, beta)
			n.callAlpha()
		},
	} {
		for protocol, submitForgery := range map[string]func(*pair) *registry.KeySet{
			"committee": (*pair).forgeDelivery, "optimistic": (*pair).forgeClaim,
		} {
			t.Run(protocol+"/"+name, func(t *testing.T) {
				t.Parallel()
				n := startPair(t, protocol)
				n.exchangeMessages()
				n.World.RunFor(time.Minute)
				n.powerOff(n.listReplicas(alpha))
				n.requireCode("", beta, n.SignOperations(beta, &ir.Reconcile{})) // It advances the block time.
				stolen := submitForgery(n)
				n.startAll(n.listReplicas(alpha))
				n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockAnswer})
				repair(n, *stolen)
				n.waitForLeader(alpha)
				n.restartFrom(n.backUpAlpha())
				n.callAlpha()
			})
		}
	}
}

func TestRelayerThatHeldALostBatchStopsTheLedger(t *testing.T) {
	for _, protocol := range []string{"light_client", "committee"} {
		n, disks := startWithoutCheckpoints(t, protocol)
		n.World.Filter = nil
		n.World.Partition(n.listRelayers(), n.listReplicas(beta))
		n.saveMessage(alpha, "lost")
		n.World.RunFor(time.Second)
		n.World.Partition(n.listRelayers(), n.listReplicas(alpha))
		n.restartFrom(disks)
		n.callAlpha()
		n.World.RunFor(10 * time.Second)
		n.World.Heal()
		isStopped := func() bool { return n.GetGateway(alpha) != nil && n.GetGateway(alpha).IsStopped() }
		if !n.World.RunUntil(isStopped, 10*time.Second) {
			t.Errorf("with %s, alpha serves 10 s of virtual time after the relayers have returned", protocol)
		}
	}
}

func TestKnownIssueForgedClaimMakesARestartWait(t *testing.T) {
	n := startPair(t, "optimistic")
	n.exchangeMessages()
	n.World.RunFor(time.Minute)
	n.powerOff(n.listReplicas(alpha))
	n.requireCode("", beta, n.SignOperations(beta, &ir.Reconcile{})) // It advances the block time.
	n.forgeClaim()
	n.startAll(n.listReplicas(alpha))
	n.World.RunFor(time.Minute)
	knownissue.Expect(t, n.GetLeader(alpha) == "", "a claim beyond a healthy ledger's head keeps it from restarting")
}

func TestLostBatchOfRevokedKeysPreventsService(t *testing.T) {
	n, disks := startWithoutCheckpoints(t, "committee")
	lost := n.saveMessage(alpha, "lost")
	n.waitForVerdict(lost)
	n.powerOff(slices.Concat(n.listRelayers(), n.listReplicas(alpha)))
	signers := n.getAlphaProfile().KeySets[committee.RoleAttestor]
	revoked := n.addSecondEpoch(*signers, func(first *registry.Epoch) { first.Revoked = true })
	n.installRevision(beta, registry.Records{KeySets: []registry.KeySet{revoked}})
	n.requireDetectedRollback(disks)
}
