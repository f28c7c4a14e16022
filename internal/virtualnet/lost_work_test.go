package virtualnet_test

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/app"
	"github.com/fallowmere/hopgate/apps/inbox"
	"github.com/fallowmere/hopgate/apps/lending"
	"github.com/fallowmere/hopgate/internal/actor"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

// An operator who finds no outcome of a lost message sends it again, so it must not execute afterwards.
func TestLostMessageDoesNotExecuteAfterTheRestore(t *testing.T) {
	n := startPair(t, "light_client")
	kept := n.saveMessage(alpha, "deferred")
	disks := n.backUpAlpha()
	lost := n.saveMessage(alpha, "deferred")
	n.World.RunFor(time.Second)
	n.restartFrom(disks)
	n.restoreAlpha()
	n.waitUntil("beta has the revision", func() bool { return n.getOverview(beta).Revision == 1 })
	if count := n.getOverview(beta).Totals.Executed; count != 0 {
		t.Fatalf("beta has executed %d messages before the deferral ended", count)
	}
	n.waitForExecution(kept)
	n.World.RunFor(time.Minute)
	n.waitForExecution(n.saveMessage(alpha, "deferred"))
	if count := n.getOverview(beta).Totals.Executed; count != 2 {
		t.Errorf("beta has executed %d messages, expected the kept one and the repeat of the lost one", count)
	}
	status := n.GetGateway(beta).GetDestinationStatus(lost)
	if verdict := status.Match(ir.Hash{}).Outcome.Verdict; verdict != 0 {
		t.Errorf("beta reports %s for the lost message, expected no outcome", verdict)
	}
}

func TestFirstTransactionOfALostProducerDoesNotRunAgain(t *testing.T) {
	n := startPair(t, "light_client")
	disks := n.backUpAlpha()
	unanswered := n.signSend(alpha, "lost")
	n.requireCode("", alpha, unanswered)
	n.restartFrom(disks)
	n.restoreAlpha()
	n.requireCode(ir.CodeRolledBack, alpha, unanswered)
	n.saveMessage(alpha, "signed after the restore")
}

func (n *pair) callLending(id ir.LedgerID, request lending.Request) []ir.MessageID {
	n.t.Helper()
	call := &ir.Call{Application: lending.Name, Input: app.EncodeJSON(request)}
	response := n.submitTransaction(id, n.SignOperations(id, call))
	if response.Err != nil || response.Results[0].Err != nil {
		n.t.Fatalf("the call %+v has the response %+v", request, response)
	}
	return response.Results[0].Sent
}

func TestReleaseOfALostLoanLeavesANewPosition(t *testing.T) {
	n := startPair(t, "optimistic")
	n.callLending(alpha, lending.Request{Method: "mint", Account: topology.AdministratorClient, Amount: 5000})
	n.callLending(beta, lending.Request{Method: "fund", Amount: 5000})
	n.callLending(beta, lending.Request{Method: "set_price", Ledger: "alpha", Price: lending.PriceScale})
	disks := n.backUpAlpha()
	borrow := lending.Request{Method: "borrow", Ledger: "beta", Amount: 100, Collateral: 150}
	n.waitForExecution(n.callLending(alpha, borrow)[0])
	n.restartFrom(disks)
	n.restoreAlpha()

	borrow.Amount, borrow.Collateral = 3000, 4500
	n.callLending(alpha, borrow)
	n.callLending(beta, lending.Request{Method: "repay", Loan: "alpha/1"})
	n.World.RunFor(time.Minute)
	query := app.EncodeJSON(lending.Request{Method: "position", Loan: "alpha/10000000000001"})
	encoded, refusal := n.GetGateway(alpha).QueryApplication(lending.Name, query)
	position, err := app.DecodeJSON[lending.Position](encoded)
	if refusal != nil || err != nil || position.State != lending.PositionLocked || position.Collateral != 4500 {
		t.Errorf("the position is %+v (%v, %v), expected a locked collateral of 4500", position, refusal, err)
	}
}

func TestAcknowledgementOfALostStreamIsNoForgery(t *testing.T) {
	n := startPair(t, "optimistic")
	disks := n.backUpAlpha()
	n.saveMessage(alpha, "lost")
	n.waitUntil("the message executes", func() bool { return n.getOverview(beta).Totals.Executed == 1 })
	n.restartFrom(disks)
	n.restoreAlpha()
	n.World.RunFor(20 * time.Second)
	if overview := n.getOverview(alpha); overview.Inbound[0].Packets != 1 || len(overview.Refusals) > 0 {
		t.Errorf("alpha has %+v and the refusals %v, expected 1 packet and none", overview.Inbound, overview.Refusals)
	}
}

func TestRestoreClosesAClientsActiveChannelUntilItIsDeleted(t *testing.T) {
	n := startPair(t, "light_client")
	execute := func(operation ir.Operation) ir.OperationResult {
		return n.submitTransaction(alpha, n.SignOperations(alpha, operation)).Results[0]
	}
	send := &ir.Send{Destination: beta, Application: inbox.Name, Channel: "orders", Ordered: true}
	kept := execute(send).Sent[0]
	disks := n.backUpAlpha()
	execute(send)
	n.restartFrom(disks)
	n.restoreAlpha()
	for _, phase := range []string{"before", "after"} {
		if err := execute(send).Err; err == nil || err.Code != ir.CodeChannelClosed {
			t.Fatalf("the send %s the settlement has the error %v, expected channel_closed", phase, err)
		}
		n.waitForExecution(kept)
		n.reconcileAlpha(&ir.Reconcile{Channels: true}) // It must not reopen the channel.
	}
	deletion := &ir.DeleteChannel{
		Destination: beta, Application: inbox.Name, Sender: topology.AdministratorClient, Channel: send.Channel,
	}
	if err := execute(deletion).Err; err != nil {
		t.Fatal(err)
	}
	n.waitForExecution(execute(send).Sent[0])
}

// The first leader's blocks hold only what its witnesses gave it, so they do not show that it has served.
func TestLeaderChangeDuringTheWaitForWitnessesDoesNotEndIt(t *testing.T) {
	n := startPair(t, "light_client")
	witness := &askedWitness{stallingWitness: stallingWitness{pair: n}}
	for _, name := range n.listReplicas(beta) {
		n.World.PowerOff(name)
	}
	n.World.Start(n.listReplicas(beta)[0], func(env actor.Environment) actor.Actor {
		witness.env = env
		return witness
	})
	n.restartFrom(n.backUpAlpha())
	n.World.RunFor(3 * time.Second)
	n.Start(witness.askingLeader)
	if n.World.RunUntil(func() bool { return n.GetLeader(alpha) != "" }, 4*time.Second) {
		t.Error("the second leader serves before any witness has confirmed its state")
	}
}

// askedWitness records which replica asks it.
type askedWitness struct {
	stallingWitness
	askingLeader string
}

func (w *askedWitness) Receive(from string, frame []byte) {
	if clientwire.IsWitnessFrame(frame) {
		w.askingLeader = from
	}
	w.stallingWitness.Receive(from, frame)
}
