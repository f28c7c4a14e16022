package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/protocol/optimistic"
)

func TestRelayerThatStartsAfterAVeryLateLostBatchStopsTheLedger(t *testing.T) {
	t.Parallel()
	n, delayed := rollBackWithDelayedBatch(t, "committee")
	n.World.RunFor(10 * time.Minute)
	n.requireCode("", beta, delayed)
	n.startAll(n.listRelayers())
	n.waitUntil("alpha stops", n.isAlphaStopped)
	n.requireStop()
	n.requireServiceAfterRestore()
}

// stopsAfterVeryLateBatch reports whether alpha stops if beta accepts its lost batch long after the restart, while the
// relayers run, and alpha then makes a batch with the same sequence.
func stopsAfterVeryLateBatch(t *testing.T, protocol string) bool {
	t.Helper()
	n, delayed := rollBackWithDelayedBatch(t, protocol)
	n.startAll(n.listRelayers())
	n.World.RunFor(10 * time.Minute)
	n.requireCode("", beta, delayed)
	n.submitTransaction(alpha, n.signSend(alpha, "other"))
	return n.World.RunUntil(n.isAlphaStopped, time.Minute)
}

func TestRelayerThatFindsItsBatchConsumedByAVeryLateLostOneStopsTheLedger(t *testing.T) {
	t.Parallel()
	if !stopsAfterVeryLateBatch(t, "committee") {
		t.Fatal("alpha serves, expected the certificate in the lost batch to stop it")
	}
}

func TestLostBatchOfALightClientThatArrivesAfterAMinuteStopsTheLedger(t *testing.T) {
	t.Parallel()
	if !stopsAfterVeryLateBatch(t, "light_client") {
		t.Fatal("alpha serves, expected the evidence of the lost batch to stop it")
	}
}

func TestKnownIssueLateLostBatchWithoutACertificateStopsNoLedger(t *testing.T) {
	t.Parallel()
	n, delayed := rollBackWithDelayedBatch(t, "light_client")
	delayed.Certificate = nil
	n.startAll(n.listRelayers())
	n.World.RunFor(10 * time.Minute)
	n.requireCode("", beta, delayed)
	n.submitTransaction(alpha, n.signSend(alpha, "other"))
	knownissue.Expect(t, !n.World.RunUntil(n.isAlphaStopped, time.Minute),
		"a ledger serves although its neighbour has accepted a batch of a lost block long after the restart")
}

func TestFalseCertificateInAForgedBatchStopsNoLedger(t *testing.T) {
	t.Parallel()
	n, outageTime := startWithRestartedAlpha(t, "committee")
	forged := n.newForgedDelivery(outageTime)
	certificate := n.forgeCertificate(alpha, ir.Checkpoint{Ledger: alpha, Height: 1})
	forged.Certificate = certificate.Append(nil)
	n.requireCode("", beta, forged)
	n.World.RunFor(2 * time.Second)
	n.startAll(n.listRelayers())
	n.World.RunFor(10 * time.Second)
	height := n.getOverview(alpha).Height
	if n.World.RunUntil(n.isAlphaStopped, 20*time.Second) {
		t.Fatal("alpha stops although it lost no block, and its validators' keys are not stolen")
	}
	if addedCount := n.getOverview(alpha).Height - height; addedCount > 5 {
		t.Errorf("the idle alpha has made %d blocks in 20 s, expected it to check the certificate once", addedCount)
	}
	n.callAlpha()
}

// loseClaim returns when beta has the claim of a block that disks lack, and a certified checkpoint that disks have.
func loseClaim(t *testing.T) (n *pair, disks backup, certified ir.Checkpoint) {
	t.Helper()
	n, _ = startWithoutCheckpoints(t, "optimistic")
	n.powerOff(n.listRelayers())
	n.callAlpha()
	certified = n.GetGateway(alpha).GetHead().Checkpoint
	n.requireCode("", beta, &ir.CheckpointTransaction{Checkpoint: certified, Certificate: n.forgeCertificate(alpha, certified)})
	n.World.RunFor(time.Second)
	disks = n.backUpAlpha()
	for range 40 {
		n.saveMessage(alpha, "lost")
	}
	n.World.RunFor(7 * time.Second)
	return n, disks, certified
}

func TestLowForgedClaimHidesNoLostClaim(t *testing.T) {
	t.Parallel()
	n, disks, certified := loseClaim(t)
	n.powerOff(n.getAlphaProfile().KeySets[optimistic.RoleProposer].Members) // They would repeat the lost claims.
	n.World.RunFor(7 * time.Second)
	n.forgeClaimOf(certified.Height, n.getOverview(beta).Time)
	n.requireDetectedRollback(disks)
	n.skipWitness(alpha, beta)
	n.callAlpha()
	n.restartFrom(n.backUpAlpha()) // The skip has dismissed the displaced claim.
	n.callAlpha()
}

// serveAfterLostClaim returns when a rolled-back alpha serves after a skip of beta, which runs again.
func serveAfterLostClaim(t *testing.T) *pair {
	t.Helper()
	n, disks, _ := loseClaim(t)
	n.powerOff(n.listReplicas(beta))
	n.restartFrom(disks)
	n.waitUntil("alpha waits", n.isAlphaWaiting)
	n.skipWitness(alpha, beta)
	n.World.Filter = nil
	n.startAll(slices.Concat(n.listReplicas(beta), n.listRelayers()))
	n.World.RunFor(3 * time.Second)
	return n
}

func TestRevocationAfterASkipHidesNoLostClaim(t *testing.T) {
	t.Parallel()
	n := serveAfterLostClaim(t)
	n.revokeProposers()
	n.World.RunFor(10 * time.Second)
	n.requireDetectedRollback(n.backUpAlpha())
}

func TestClaimsAfterASkipHideNoLostClaim(t *testing.T) {
	t.Parallel()
	n := serveAfterLostClaim(t)
	for range 60 { // The new blocks pass the heights of the lost ones.
		n.saveMessage(alpha, "other")
	}
	n.World.RunFor(10 * time.Second)
	n.requireDetectedRollback(n.backUpAlpha())
}

func TestDisplacedForgedClaimDoesNotDelayARestart(t *testing.T) {
	t.Parallel()
	for _, offset := range []ir.Duration{0, 1000 * ir.Minute} {
		n := startPair(t, "optimistic")
		n.World.RunFor(2 * time.Minute)
		n.exchangeMessages()
		n.forgeClaimAt(n.getOverview(beta).Time.Add(offset))
		n.World.RunFor(10 * time.Second)
		n.saveMessage(alpha, "displaces the forged claim")
		n.World.RunFor(10 * time.Second)
		n.restartFrom(n.backUpAlpha())
		n.callAlpha()
	}
}

func TestDismissalKeepsTheSameBlockAtAnotherWitness(t *testing.T) {
	t.Parallel()
	n := startTopology(t, `
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: 200}
  - {name: beta, replicas: 4, finality_delay_ms: 200}
  - {name: gamma, replicas: 4, finality_delay_ms: 200}
links: [{between: [alpha, beta], protocol: light_client}, {between: [alpha, gamma], protocol: light_client}]`)
	n.exchangeMessages()
	n.World.RunFor(time.Minute)
	n.World.Filter = dropCheckpoints
	disks := n.backUpAlpha()
	sends := n.SignOperations(alpha,
		&ir.Send{Destination: beta, Application: inbox.Name}, &ir.Send{Destination: gamma, Application: inbox.Name})
	n.deliverWithoutCertificates(sends)
	n.powerOff(slices.Concat(n.listReplicas(alpha), n.listReplicas(gamma)))
	n.World.RunFor(5 * time.Second)
	n.restartFrom(disks)
	n.waitUntil("alpha waits", n.isAlphaWaiting)
	n.skipAlphaWitnesses(gamma)
	n.waitUntil("beta contradicts alpha", func() bool {
		_, blockers := n.findWaitingLeader(alpha)
		return slices.ContainsFunc(blockers, isContradiction)
	})
	n.skipAlphaWitnesses(beta)
	n.callAlpha()
	n.startAll(n.listReplicas(gamma))
	n.waitUntil("alpha stops", n.isAlphaStopped)
	n.requireStop()
}

func TestDeliveryWithACertificateNeedsRulesV5(t *testing.T) {
	t.Parallel()
	n := startPairWithRules(t, 4)
	n.exchangeMessages()
	delivery := n.withholdBatch()
	if len(delivery.Certificate) > 0 {
		t.Fatal("the relayer has added a certificate under rules version 4")
	}
	delivery.Certificate = []byte{1}
	n.requireCode(ir.CodeUnavailable, beta, delivery)
	delivery.Certificate = nil
	n.requireCode("", beta, delivery)
}

func TestLostOptimisticBatchAfterASkipStopsTheLedger(t *testing.T) {
	t.Parallel()
	n, disks := startWithoutCheckpoints(t, "optimistic")
	delayed := n.withholdBatch()
	n.powerOff(n.listReplicas(beta))
	n.restartFrom(disks)
	n.waitUntil("alpha waits", n.isAlphaWaiting)
	n.skipWitness(alpha, beta)
	n.startAll(n.listReplicas(beta))
	n.waitForLeader(beta)
	n.requireCode("", beta, delayed)
	n.startAll(n.listRelayers())
	n.submitTransaction(alpha, n.signSend(alpha, "other"))
	if !n.World.RunUntil(n.isAlphaStopped, 2*time.Minute) {
		t.Fatal("alpha serves, expected the certificate in the lost batch to stop it")
	}
}
