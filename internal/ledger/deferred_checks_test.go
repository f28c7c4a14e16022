package ledger

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/signature"
)

// deferringMachine defers the check of every transaction. Those that end with "invalid" fail it.
type deferringMachine struct{ statemachine.Machine }

func (m deferringMachine) AdmitUnverified(transaction []byte, now ir.Time) statemachine.Admission {
	admission := m.Admit(transaction, now)
	admission.Deferred = &statemachine.DeferredCheck{Finish: func() *ir.Error {
		if bytes.HasSuffix(transaction, []byte("invalid")) {
			return ir.Errorf(ir.CodeInvalidSignature, "the transaction is invalid")
		}
		return nil
	}}
	return admission
}

func newDeferringLeader(t *testing.T, seed uint64) (*testGroup, *testReplica) {
	g := newTestGroup(t, seed, 4, func(config *Config) { config.Verifier = signature.NewVerifier(0) })
	g.commitNext()
	leader := g.waitForLeader()
	leader.machine = deferringMachine{leader.machine}
	return g, leader
}

// offerAsAgents offers transactions in one event, each from an agent of its own, and counts their refusals.
func offerAsAgents(leader *testReplica, transactions []string, refusalCounts map[string]int) {
	leader.env.RunEvent(func() {
		for _, transaction := range transactions {
			leader.proposer.offerTransaction(submission{
				transaction: []byte(transaction), agent: transaction, refuse: func(*ir.Error) { refusalCounts[transaction]++ },
			})
		}
	})
}

// The bursts end in offloaded jobs and at entry deadlines, and in open, interim and regular blocks.
func TestOnlyValidDeferredTransactionsAreApplied(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		g, leader := newDeferringLeader(t, seed)
		stopLoad, random := g.startLoad(7*time.Millisecond), g.world.Random()
		isValid, refusalCounts, offloadCount := map[string]bool{}, map[string]int{}, 0
		for range 30 {
			transactions := make([]string, random.IntN(2*maxDeferredCount)>>random.IntN(3))
			for index := range transactions {
				kind, isInvalid := []string{"transit", "last", "claim"}[random.IntN(21)/10], random.IntN(8) == 0
				if transactions[index] = fmt.Sprint(kind, " ", len(isValid)); isInvalid {
					transactions[index] += " invalid"
				}
				isValid[transactions[index]] = !isInvalid
			}
			g.world.Post(leader.name, func() {
				if offerAsAgents(leader, transactions, refusalCounts); leader.proposer.checks.offloaded != nil {
					offloadCount++
				}
			})
			g.world.RunFor(time.Duration(random.IntN(60)) * time.Millisecond)
		}
		stopLoad()
		g.world.RunFor(3 * time.Second)
		for transaction, expected := range isValid {
			_, err := g.getOthers(leader)[0].machine.Query([]byte(transaction))
			if count := refusalCounts[transaction]; (err == nil) != expected || (count == 0) != expected || count > 1 {
				t.Errorf("%q has isApplied=%t and %d refusals", transaction, err == nil, count)
			}
		}
		if size := leader.GetStatus().UncommittedBytes; size != 0 || offloadCount == 0 {
			t.Errorf("%d uncommitted bytes after %d offloaded jobs, expected 0 after at least 1", size, offloadCount)
		}
	})
}

// A leader whose dispute ends before its handover starts a new proposer in the same term.
func TestOffloadedChecksMayOutliveTheirProposer(t *testing.T) {
	g, leader := newDeferringLeader(t, 1)
	transactions := make([]string, maxDeferredCount)
	for index := range transactions {
		transactions[index] = fmt.Sprint("transit ", index)
	}
	g.startLoad(7 * time.Millisecond)
	g.waitUntil("open entry", time.Second, func() bool {
		return len(leader.proposer.openEntry.blocks) > 0 && leader.proposer.openEntry.dueAt > leader.env.Elapsed()+deferredCheckLead
	})
	g.world.Post(leader.name, func() {
		offerAsAgents(leader, transactions, map[string]int{})
		wasOffloaded := leader.proposer.checks.offloaded != nil
		if leader.env.RunEvent(leader.stopProposer); !wasOffloaded || !leader.proposer.isActive {
			t.Errorf("wasOffloaded=%t and isActive=%t, expected both", wasOffloaded, leader.proposer.isActive)
		}
	})
	g.world.RunFor(time.Second)
	g.commitNext()
}
