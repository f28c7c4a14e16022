package virtualnet_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/ir"
)

const gamma ir.LedgerID = 3

// startChain starts the ledgers alpha, beta and gamma, linked in that order.
func startChain(t *testing.T, alphaFinalityDelay, betaFinalityDelay ir.Duration) *pair {
	t.Helper()
	return startTopology(t, fmt.Sprintf(`
ledgers:
  - {name: alpha, replicas: 4, finality_delay_ms: %d}
  - {name: beta, replicas: 4, finality_delay_ms: %d}
  - {name: gamma, replicas: 4, finality_delay_ms: 200}
links: [{between: [alpha, beta], protocol: light_client}, {between: [beta, gamma], protocol: light_client}]`,
		alphaFinalityDelay, betaFinalityDelay))
}

func (n *pair) listRelayers() []string { return n.Registry.GetLedger(alpha).Relayers }

func (n *pair) powerOff(names []string) {
	for _, name := range names {
		n.World.PowerOff(name)
	}
}

func (n *pair) startAll(names []string) {
	for _, name := range names {
		n.Start(name)
	}
}

func (n *pair) setClocks(id ir.LedgerID, offset time.Duration) {
	for _, name := range n.listReplicas(id) {
		n.World.SetClockOffset(name, offset)
	}
}

// findWaitingLeader returns the replica of the ledger id that waits for witnesses, or "".
func (n *pair) findWaitingLeader(id ir.LedgerID) (string, []witness.Blocker) {
	for _, name := range n.listReplicas(id) {
		if replica := n.GetReplica(name); replica != nil && len(replica.ListBlockers()) > 0 {
			return name, replica.ListBlockers()
		}
	}
	return "", nil
}

// requireWait checks that the ledger id does not serve for a minute, and then waits only for expected.
func (n *pair) requireWait(id ir.LedgerID, expected witness.Blocker) {
	n.t.Helper()
	if n.World.RunUntil(func() bool { return n.GetLeader(id) != "" }, time.Minute) {
		n.t.Fatalf("ledger %d serves, expected it to wait for %+v", id, expected)
	}
	_, blockers := n.findWaitingLeader(id)
	if len(blockers) != 1 || blockers[0].Ledger != expected.Ledger || blockers[0].Reason != expected.Reason {
		n.t.Fatalf("ledger %d waits for %+v, expected %+v", id, blockers, expected)
	}
}

// skipWitness lets the ledger id serve without witness.
func (n *pair) skipWitness(id, witness ir.LedgerID) {
	n.t.Helper()
	name, _ := n.findWaitingLeader(id)
	n.World.Post(name, func() { n.GetReplica(name).SkipWitnesses([]ir.LedgerID{witness}) })
	n.waitForLeader(id)
}

// callAlpha makes a block with a client transaction and without a batch.
func (n *pair) callAlpha() {
	n.t.Helper()
	input := []byte(`{"method":"mint","account":"admin","amount":1}`)
	n.requireCode("", alpha, n.SignOperations(alpha, &ir.Call{Application: "lending", Input: input}))
}

func (n *pair) waitForAlphaStop() {
	n.t.Helper()
	n.waitUntil("alpha stops", n.isAlphaStopped)
}

func (n *pair) waitForVerdict(id ir.MessageID) (verdict ir.Verdict) {
	n.t.Helper()
	n.waitUntil("the destination decides the message", func() bool {
		if state := n.GetGateway(id.Destination); state != nil {
			verdict = state.GetDestinationStatus(id).Outcome.Verdict
		}
		return verdict != 0
	})
	return verdict
}

// dropCheckpoints is a World.Filter that drops the agents' submissions of checkpoints.
func dropCheckpoints(_, _ string, frame []byte) bool {
	request, err := clientwire.DecodeRequest(frame)
	if err != nil || request.Kind != clientwire.KindSubmit {
		return true
	}
	transaction, _ := ir.DecodeTransaction(request.Payload)
	_, isCheckpoint := transaction.(*ir.CheckpointTransaction)
	return !isCheckpoint
}
