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

// stopsAfterDelayedBatch reports whether alpha stops if beta accepts its lost batch delay after the restart.
func stopsAfterDelayedBatch(t *testing.T, protocol string, delay time.Duration) bool {
	t.Helper()
	n, delayed := rollBackWithDelayedBatch(t, protocol)
	if delay > 0 {
		n.callAlpha()
		n.Start(n.GetLeader(alpha))
		n.World.RunFor(delay)
	}
	n.requireCode("", beta, delayed)
	return n.World.RunUntil(n.isAlphaStopped, time.Minute)
}

func TestKnownIssueLateLostBatchOfACommitteeDoesNotStopTheLedger(t *testing.T) {
	t.Parallel()
	isStopped := stopsAfterDelayedBatch(t, "committee", 0)
	isStoppedLater := stopsAfterDelayedBatch(t, "committee", 50*time.Second)
	knownissue.Expect(t, !isStopped && !isStoppedLater,
		"a ledger serves although its neighbour has accepted a committee's batch of a lost block after the restart")
}

func TestKnownIssueLostBatchThatArrivesAfterAMinuteDoesNotStopTheLedger(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, !stopsAfterDelayedBatch(t, "light_client", 2*time.Minute),
		"a ledger serves although its neighbour has accepted a batch of a lost block long after the restart")
}

func TestKnownIssueLaterBatchesEvictALostBatch(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, !detectsRollbackAfterBatches(t, 12, 130*time.Second),
		"a rolled-back ledger keeps serving, because its skipped witness has evicted the lost batch")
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
	for _, result := range n.submitTransaction(alpha, sends).Results {
		n.waitUntil("the destination executes the message", func() bool {
			return n.GetGateway(result.Sent[0].Destination).GetDestinationStatus(result.Sent[0]).Outcome.Verdict != 0
		})
	}
	n.powerOff(slices.Concat(n.listRelayers(), n.listReplicas(alpha), n.listReplicas(gamma)))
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
