package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/internal/longtest"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

func TestLedgerWaitsForTheOnlyWitnessThatSawItsLostBlocks(t *testing.T) {
	n := startChain(t, 200, 200)
	disks := n.copyDisks(n.listReplicas(beta)...)
	n.powerOff(n.listReplicas(gamma))
	n.waitForExecution(n.saveMessage(beta, "lost"))
	n.World.RunFor(2 * time.Second)
	n.powerOff(slices.Concat(n.listRelayers(), n.listReplicas(alpha)))
	n.restartFrom(disks)
	n.startAll(n.listReplicas(gamma))
	n.requireWait(beta, witness.Blocker{Ledger: alpha, Reason: witness.BlockSilent})
	n.startAll(n.listReplicas(alpha))
	n.requireCode(ir.CodeRolledBack, beta, n.signSend(beta, "refused"))
}

func TestLedgersThatRestartTogetherServeAtOnce(t *testing.T) {
	n := startChain(t, 200, 200)
	n.exchangeMessages()
	replicas := slices.Concat(n.listReplicas(alpha), n.listReplicas(beta), n.listReplicas(gamma))
	n.powerOff(replicas)
	n.World.RunFor(time.Minute)
	n.startAll(replicas)
	isServing := func() bool { return n.GetLeader(alpha) != "" && n.GetLeader(beta) != "" && n.GetLeader(gamma) != "" }
	if !n.World.RunUntil(isServing, time.Second) {
		t.Error("a ledger does not serve 1 s of virtual time after the restart of all")
	}
}

func TestSkipOfADeadLedgerReleasesThoseThatWaitBehindItsNeighbour(t *testing.T) {
	n := startChain(t, 200, 200)
	n.exchangeMessages()
	n.powerOff(n.listReplicas(gamma))
	n.startAll(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta)))
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockWaiting})
	n.skipWitness(beta, gamma)
	n.exchangeMessages()
}

func TestIdleLedgerRestartsItsReplicasInTurnWithoutItsWitness(t *testing.T) {
	n := startPair(t, "light_client")
	n.World.RunFor(time.Second)
	n.powerOff(n.listReplicas(beta))
	for _, name := range slices.Repeat(n.listReplicas(alpha), 2) {
		n.Start(name)
		n.World.RunFor(4 * time.Second)
		if n.GetLeader(alpha) == "" {
			t.Fatalf("alpha has no leader after the restart of %s", name)
		}
	}
}

// Only gamma has the revision, and the processes of alpha and beta start without it.
func TestLedgerThatIsRestoredWithItsOnlyWitnessDoesNotServeItsOldIncarnation(t *testing.T) {
	n := startChain(t, 200, 2000)
	replicas := slices.Concat(n.listReplicas(alpha), n.listReplicas(beta))
	disks := n.copyDisks(replicas...)
	n.exchangeMessages()
	n.powerOff(slices.Concat(replicas, n.listRelayers()))
	restored := slices.Clone(n.current.Records().Ledgers[:2])
	restored[0].Incarnation, restored[1].Incarnation = 1, 1
	n.installRevision(gamma, registry.Records{Ledgers: restored})
	n.restartFrom(disks)
	n.waitForLeader(alpha)
	if incarnation := n.getOverview(alpha).Restore.Incarnation; incarnation != 1 {
		t.Errorf("alpha serves incarnation %d, expected 1", incarnation)
	}
}

func TestWitnessThatLostBlocksItselfConfirmsNothing(t *testing.T) {
	n := startChain(t, 200, 200)
	disks := n.copyDisks(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta))...)
	n.exchangeMessages()
	n.powerOff(n.listRelayers())
	n.restartFrom(disks)
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockStopped})
}

func TestRestartedWitnessShowsTheCheckpointsOfBlocksThatAreNotFinal(t *testing.T) {
	n := startChain(t, 200, 20_000)
	disks := n.backUpAlpha()
	n.callAlpha()
	n.World.RunFor(12 * time.Second)
	n.powerOff(n.listRelayers())
	n.startAll(n.listReplicas(beta))
	n.restartFrom(disks)
	n.requireStop()
}

// The gaps between the calls would evict the evidence, and alpha prunes the checkpoint at its height.
func TestEvidenceOutlastsASkippedWitness(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, test := range []struct {
		protocol         string
		isWitnessRunning bool
	}{{"light_client", true}, {"optimistic", true}, {"committee", true}, {"light_client", false}} {
		n, isWitnessRunning := startPair(t, test.protocol), test.isWitnessRunning
		disks := n.backUpAlpha()
		n.callAlpha()
		n.World.RunFor(3 * time.Second)
		lostHeight := n.getOverview(alpha).Height
		if n.World.Partition(n.listReplicas(alpha), n.listReplicas(beta)); !isWitnessRunning {
			n.powerOff(n.listReplicas(beta))
		}
		n.restartFrom(disks)
		n.startAll(n.listRelayers())
		n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockSilent})
		n.skipWitness(alpha, beta)
		for range 10 {
			response := n.submitTransaction(alpha, n.SignOperations(alpha, &ir.Reconcile{}))
			if err := response.Err; err != nil && (!isWitnessRunning || err.Code != ir.CodeRolledBack) {
				t.Fatalf("a transaction after the skip has the error %v", err)
			}
			n.World.RunFor(5 * time.Second)
		}
		if !isWitnessRunning {
			for n.getOverview(alpha).Height < 17_000 {
				n.Submit(alpha, n.SignOperations(alpha, &ir.Reconcile{}), func(ir.Response) {})
				n.World.RunFor(60 * time.Millisecond)
			}
			if _, err := n.GetGateway(alpha).GetCheckpoint(lostHeight); err == nil || err.Code != ir.CodePruned {
				t.Fatalf("the checkpoint at height %d has the error %v, expected it to be pruned", lostHeight, err)
			}
			n.startAll(n.listReplicas(beta))
		}
		n.World.Heal()
		n.waitForAlphaStop()
	}
}

func TestIdleLedgerStopsAfterTheRevocationOfItsValidators(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	n.exchangeMessages()
	n.World.RunFor(time.Minute)
	n.replaceKeys(func(first *registry.Epoch) { first.Revoked = true })
	n.World.RunFor(10 * time.Second)
	n.restartFrom(disks)
	n.requireStop()
}

func TestEvidenceOfRevokedKeysAloneKeepsTheLedgerWaiting(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	n.exchangeMessages()
	n.powerOff(n.listRelayers())
	n.replaceKeys(func(first *registry.Epoch) { first.Revoked = true })
	n.requireCode("", beta, &ir.RevisionTransaction{Revision: n.current.Revisions()[0]})
	n.restartFrom(disks)
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockAnswer})
	n.signRestore(beta)
	n.waitForLeader(alpha)
}

func TestLastBlockOfAnIdleLedgerReachesItsWitness(t *testing.T) {
	for _, isPrimaryRunning := range []bool{true, false} {
		n := startPair(t, "light_client")
		if !isPrimaryRunning {
			n.powerOff(n.listRelayers()[:1])
		}
		n.callAlpha()
		disks := n.backUpAlpha()
		n.callAlpha() // It is within a second of the first, so it is not published.
		n.World.RunFor(15 * time.Second)
		n.restartFrom(disks)
		n.requireStop()
	}
}

func TestRestoreEndsAgainAfterASecondCopyOfTheBackups(t *testing.T) {
	n := startPair(t, "light_client")
	n.powerOff(n.listReplicas(alpha))
	disks := n.backUpAlpha()
	n.signRestore(beta)
	n.World.Filter = dropCheckpoints // No witness learns of the first restored incarnation's blocks.
	for range 2 {
		n.restartFrom(disks)
		n.waitUntil("alpha has the stream ends", func() bool {
			state := n.GetGateway(alpha)
			return state != nil && state.GetRegistry().Revision() == 1 && len(state.ListPendingSources()) == 0
		})
		n.World.RunFor(5 * time.Second)
	}
}

func TestLedgerInstallsMissedRevisionsBeforeItDecides(t *testing.T) {
	for _, isRestarted := range []bool{true, false} {
		n := startPair(t, "light_client")
		n.exchangeMessages()
		if isRestarted {
			n.powerOff(n.listReplicas(beta))
		} else {
			n.World.Partition(n.listReplicas(beta), n.listRelayers())
		}
		policy := *n.current.GetApplication("inbox")
		policy.AllowedSenders = []string{"other"}
		id := n.saveMessage(alpha, "excluded")
		n.installRevision(alpha, registry.Records{Applications: []registry.Application{policy}})
		n.World.RunFor(5 * time.Second)
		if n.World.Heal(); isRestarted {
			n.startAll(n.listReplicas(beta))
		}
		n.waitForLeader(beta)
		if revision := n.GetGateway(beta).GetRegistry().Revision(); isRestarted && revision != 1 {
			t.Errorf("the restarted ledger serves with revision %d, expected 1", revision)
		}
		if verdict := n.waitForVerdict(id); verdict != ir.VerdictPolicyRefused {
			t.Errorf("with isRestarted=%t the verdict is %s, expected policy_refused", isRestarted, verdict)
		}
	}
}

func TestSourceTellsThatItSavedAReusedIDAfterItsRestart(t *testing.T) {
	n := startPair(t, "light_client")
	kept, _ := n.exchangeMessages()
	keptAt := n.getOverview(alpha).Time
	n.World.RunFor(time.Minute)
	n.powerOff(n.listRelayers())
	disks := n.backUpAlpha()
	lost := n.saveMessage(alpha, "seen by no witness")
	lostAt := n.getOverview(alpha).Time
	n.restartFrom(disks)
	n.startAll(n.listRelayers())
	if reused := n.waitForExecution(n.saveMessage(alpha, "other")); reused != lost {
		t.Fatalf("the ID after the rollback is %v, expected %v again", reused, lost)
	}
	keptStatus, _ := n.GetGateway(alpha).GetSourceStatus(kept)
	reusedStatus, _ := n.GetGateway(alpha).GetSourceStatus(lost)
	if keptStatus.SavedAfter >= keptAt || reusedStatus.SavedAfter <= lostAt {
		t.Errorf("the messages were saved after %d and %d, expected a time before %d and one after %d",
			keptStatus.SavedAfter, reusedStatus.SavedAfter, keptAt, lostAt)
	}
}

func TestRestoredLedgerWithoutTheRevisionWaitsForItsNeighbour(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	n.exchangeMessages()
	n.powerOff(slices.Concat(n.listReplicas(alpha), n.listRelayers()))
	n.signRestore(beta)
	n.powerOff(n.listReplicas(beta))
	n.restartFrom(disks)
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockSilent})
	n.startAll(n.listReplicas(beta))
	n.waitForLeader(alpha)
	if incarnation := n.getOverview(alpha).Restore.Incarnation; incarnation != 1 {
		t.Errorf("alpha serves incarnation %d, expected 1", incarnation)
	}
}

// The rollout has left beta behind, and the relayers would resume it only after the batch.
func TestRelayerSubmitsItsRevisionsBeforeABatch(t *testing.T) {
	n := startPair(t, "light_client")
	n.exchangeMessages()
	policy := *n.current.GetApplication("inbox")
	policy.AllowedSenders = []string{"other"}
	n.installRevision(alpha, registry.Records{Applications: []registry.Application{policy}})
	n.World.RunFor(1500 * time.Millisecond)
	if verdict := n.waitForVerdict(n.saveMessage(alpha, "excluded")); verdict != ir.VerdictPolicyRefused {
		t.Errorf("the verdict is %s, expected policy_refused", verdict)
	}
}

func TestRevocationThatEndsAStopLeavesTheRestartedLedgerWaiting(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	n.exchangeMessages()
	n.powerOff(n.listRelayers())
	n.restartFrom(disks)
	n.waitForAlphaStop()
	n.World.RunFor(2250 * time.Millisecond) // The revocation becomes final between two rounds of the poll.
	n.replaceKeys(func(first *registry.Epoch) { first.Revoked = true })
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockAnswer})
}
