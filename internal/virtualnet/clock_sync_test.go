package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/ir"
)

// startPendingMessage returns a network whose relayers are off, and a message with a timeout of one hour.
func startPendingMessage(t *testing.T) (*pair, ir.MessageID) {
	n := startPair(t, "light_client")
	n.exchangeMessages()
	n.powerOff(n.listRelayers())
	send := &ir.Send{Destination: beta, Application: "inbox", Timeout: ir.Hour}
	return n, n.submitTransaction(alpha, n.SignOperations(alpha, send)).Results[0].Sent[0]
}

// rebootUnsynchronized restarts the ledgers ids with clocks that are off by offset, and that report it.
func (n *pair) rebootUnsynchronized(offset time.Duration, ids ...ir.LedgerID) {
	for _, id := range ids {
		n.powerOff(n.listReplicas(id))
	}
	n.World.RunFor(time.Minute)
	for _, id := range ids {
		n.setClocks(id, offset)
		for _, name := range n.listReplicas(id) {
			n.AwaitsClockSync[name] = true
		}
		n.startAll(n.listReplicas(id))
	}
	n.startAll(n.listRelayers())
}

func (n *pair) synchronizeClocks(names ...string) {
	for _, name := range names {
		n.World.SetClockOffset(name, 0)
		delete(n.AwaitsClockSync, name)
	}
}

// requireClockSyncWait runs for 10 s, and returns the leader of alpha, which must wait for its own clocks.
func (n *pair) requireClockSyncWait() string {
	n.t.Helper()
	n.World.RunFor(10 * time.Second)
	name, blockers := n.findWaitingLeader(alpha)
	if !slices.Contains(blockers, witness.Blocker{Ledger: alpha, Reason: witness.BlockClock}) {
		n.t.Fatalf("the blockers of alpha are %+v, expected its own clocks", blockers)
	}
	return name
}

func TestRebootOfEveryLedgerWaitsForSynchronizedClocks(t *testing.T) {
	for _, offset := range []time.Duration{2 * time.Hour, -30 * time.Second} {
		n, id := startPendingMessage(t)
		n.rebootUnsynchronized(offset, alpha, beta)
		leader := n.requireClockSyncWait()
		others := slices.DeleteFunc(slices.Clone(n.listReplicas(alpha)), func(name string) bool { return name == leader })
		n.synchronizeClocks(leader, others[0])
		n.requireClockSyncWait()
		n.synchronizeClocks(slices.Concat(others[1:2], n.listReplicas(beta))...)
		n.waitForExecution(id)
		for _, ledgerID := range []ir.LedgerID{alpha, beta} {
			if refused := n.GetReplica(n.GetLeader(ledgerID)).GetStatus().ClockOffset; refused != 0 {
				t.Errorf("after the correction of %s, ledger %d refuses a step of %d ms", offset, ledgerID, refused)
			}
		}
	}
}

func TestLedgerThatMeasuredTheOutageEndsTheWaitForSynchronizedClocks(t *testing.T) {
	n, id := startPendingMessage(t)
	n.rebootUnsynchronized(0, alpha)
	n.waitForExecution(id)
}

func TestOneSkipEndsTheWaitForSynchronizedClocks(t *testing.T) {
	n, id := startPendingMessage(t)
	n.rebootUnsynchronized(0, alpha, beta)
	name := n.requireClockSyncWait()
	n.World.Post(name, func() { n.GetReplica(name).SkipWitnesses([]ir.LedgerID{alpha}) })
	n.waitForExecution(id)
}
