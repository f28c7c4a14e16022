package virtualnet_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger"
	"github.com/fallowmere/hopgate/ir"
)

// skipRestoredWitness does on the ledger id what `ledger restore` of witness does.
func (n *pair) skipRestoredWitness(id, witness ir.LedgerID) {
	n.t.Helper()
	var name string
	n.waitUntil("a leader waits", func() bool {
		name, _ = n.findWaitingLeader(id)
		return name != ""
	})
	n.World.Post(name, func() { n.GetReplica(name).SkipRestoredWitnesses([]ir.LedgerID{witness}) })
}

func TestRestoreDoesNotSkipAContradictingWitness(t *testing.T) {
	for _, isAnswerLate := range []bool{false, true} {
		t.Run(fmt.Sprintf("isAnswerLate=%t", isAnswerLate), func(t *testing.T) {
			t.Parallel()
			n := startTopology(t, `
ledgers: [{name: alpha, replicas: 4}, {name: beta, replicas: 4}, {name: gamma, replicas: 4}]
links: [{between: [alpha, beta], protocol: light_client}, {between: [alpha, gamma], protocol: light_client}]`)
			n.exchangeMessages()
			n.World.RunFor(time.Minute)
			n.World.Filter = dropCheckpoints
			disks := n.backUpAlpha()
			n.waitForAdmittedBatch()
			n.powerOff(n.listRelayers())
			n.World.RunFor(5 * time.Second)
			if n.powerOff(n.listReplicas(gamma)); isAnswerLate {
				n.powerOff(n.listReplicas(beta))
			}
			n.restartFrom(disks)
			n.World.RunFor(5 * time.Second)
			if n.skipRestoredWitness(alpha, beta); isAnswerLate {
				n.startAll(n.listReplicas(beta))
			}
			n.World.RunFor(5 * time.Second)
			n.startAll(n.listReplicas(gamma))
			n.World.RunFor(5 * time.Second)
			n.skipRestoredWitness(alpha, beta) // The command repeats its request.
			n.requireWait(alpha, ledger.Blocker{Ledger: beta, Reason: ledger.BlockAnswer})
			n.skipWitness(alpha, beta)
		})
	}
}

func TestKnownIssueRestoreOfASilentWitnessReleasesARolledBackLedger(t *testing.T) {
	t.Parallel()
	n, disks := startWithoutCheckpoints(t, "light_client")
	n.waitForAdmittedBatch()
	n.powerOff(n.listRelayers())
	n.World.RunFor(5 * time.Second)
	n.powerOff(n.listReplicas(beta))
	n.restartFrom(disks)
	n.skipRestoredWitness(alpha, beta)
	isServing := n.World.RunUntil(func() bool { return n.GetLeader(alpha) != "" }, time.Minute)
	knownissue.Expect(t, isServing, "a rolled-back ledger serves after the restore of a witness that is down")
}
