package virtualnet_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// skipRestoredWitness does on the ledger id what `ledger restore` of witness does.
func (n *pair) skipRestoredWitness(id, witness ir.LedgerID) {
	n.t.Helper()
	var name string
	n.waitUntil("a leader waits", func() bool {
		name, _ = n.findWaitingLeader(id)
		return name != ""
	})
	n.World.Post(name, func() {
		// The callers check the effect.
		_, _ = n.GetReplica(name).SkipRestoredWitnesses([]ir.LedgerID{witness}, ir.Time(n.World.Now().UnixMilli()))
	})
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
			n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockAnswer})
			n.skipWitness(alpha, beta)
		})
	}
}

// submitToWaitingLeader returns the refusal of transaction, or nil once it is final.
func (n *pair) submitToWaitingLeader(id ir.LedgerID, transaction ir.Transaction) (refusal *ir.Error) {
	n.t.Helper()
	name, _ := n.findWaitingLeader(id)
	isDone := false
	n.World.Post(name, func() {
		n.GetReplica(name).Submit(transaction.Encode(), func(_ []byte, err *ir.Error) { refusal, isDone = err, true })
	})
	n.waitUntil("the transaction has a response", func() bool { return isDone })
	return refusal
}

func (n *pair) newRestoreRevision(id ir.LedgerID) *ir.RevisionTransaction {
	record := *n.current.GetLedger(id)
	record.Incarnation++
	signed, err := n.current.SignRevision("restore", registry.Records{Ledgers: []registry.Ledger{record}}, n.OperatorKeys)
	n.requireNoError(err)
	return &ir.RevisionTransaction{Revision: signed}
}

func TestRestoreOfASilentWitnessReleasesNoLedgerBeforeItsAnswer(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRolledBack=%t", isRolledBack), func(t *testing.T) {
			t.Parallel()
			n, disks := startWithoutCheckpoints(t, "light_client")
			n.waitForAdmittedBatch()
			n.powerOff(n.listRelayers())
			if n.World.RunFor(5 * time.Second); !isRolledBack {
				disks = n.backUpAlpha()
			}
			n.powerOff(n.listReplicas(beta))
			n.restartFrom(disks)
			n.skipRestoredWitness(alpha, beta)
			n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockSilent})
			if n.submitToWaitingLeader(alpha, n.signSend(alpha, "refused")) == nil {
				t.Fatal("the waiting leader accepts a send")
			}
			if err := n.submitToWaitingLeader(alpha, n.newRestoreRevision(beta)); err != nil {
				t.Fatalf("the waiting leader refuses the restore: %v", err)
			}
			if n.startAll(n.listReplicas(beta)); isRolledBack {
				n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockAnswer})
			} else {
				n.callAlpha()
				n.waitForLeader(beta)
			}
		})
	}
}

func TestWaitingLeaderAcceptsARestoreOnlyIfItWaitsForNoOtherLedger(t *testing.T) {
	t.Parallel()
	n := startChain(t, 200, 200)
	n.exchangeMessages()
	n.powerOff(n.listReplicas(gamma))
	n.startAll(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta)))
	for _, notified := range [][]ir.LedgerID{{alpha}, {alpha, beta}} {
		for range 5 { // The command repeats its request.
			for _, id := range notified {
				n.skipRestoredWitness(id, gamma)
			}
			n.World.RunFor(time.Second)
		}
		if err := n.submitToWaitingLeader(alpha, n.newRestoreRevision(gamma)); (err == nil) != (len(notified) == 2) {
			t.Fatalf("after a request to the ledgers %v, the restore has the refusal %v", notified, err)
		}
	}
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockWaiting})
	n.startAll(n.listReplicas(gamma))
	n.exchangeMessages()
}

func TestRestoreChecksTheLastAnswerOfAWitnessThatHasStoppedSince(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRolledBack=%t", isRolledBack), func(t *testing.T) {
			t.Parallel()
			n := startChain(t, 5*ir.Second, 200)
			n.World.Filter = dropCheckpoints
			n.callAlpha()
			disks := n.backUpAlpha()
			if n.waitForVerdict(n.saveMessage(alpha, "delivered")); !isRolledBack {
				disks = n.backUpAlpha()
			}
			n.powerOff(slices.Concat(n.listRelayers(), n.listReplicas(alpha)))
			n.installRevision(beta, registry.Records{Ledgers: []registry.Ledger{*n.current.GetLedger(gamma)}})
			n.restartFrom(disks)
			n.waitUntil("the revision in the answer waits for finality", func() bool {
				_, blockers := n.findWaitingLeader(alpha)
				return slices.Contains(blockers, witness.Blocker{Ledger: beta, Reason: witness.BlockAnswer})
			})
			n.powerOff(n.listReplicas(beta))
			if n.skipRestoredWitness(alpha, beta); !isRolledBack {
				n.callAlpha()
				return
			}
			n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockAnswer})
			if _, blockers := n.findWaitingLeader(alpha); !isContradiction(blockers[0]) {
				t.Fatalf("alpha waits for %+v, expected a refusal with rolled_back", blockers)
			}
		})
	}
}

func TestRestoredLedgerReportsNoEarlierContradiction(t *testing.T) {
	t.Parallel()
	n, disks := startWithoutCheckpoints(t, "light_client")
	n.waitForAdmittedBatch()
	n.powerOff(n.listRelayers())
	restored, err := n.current.Apply(n.newRestoreRevision(alpha).Revision)
	n.requireNoError(err)
	for _, name := range n.listReplicas(alpha) {
		n.SetRegistry(name, restored)
	}
	n.restartFrom(disks)
	n.waitUntil("beta contradicts alpha before the restore is final", func() bool {
		_, blockers := n.findWaitingLeader(alpha)
		return slices.ContainsFunc(blockers, isContradiction)
	})
	n.powerOff(n.listReplicas(beta))
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockSilent})
}
