package virtualnet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/gateway"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/internal/statemachine"
	"github.com/fallowmere/hopgate/ir"
	"github.com/fallowmere/hopgate/registry"
)

// A virtual replica has no saved time, so each restart of a whole group is a reboot.

// Only gamma knows the time. alpha has a revision to install, which must not give a block the wrong time.
func TestNoMessageExpiresEarlyAfterARebootWithClocksThatAreAhead(t *testing.T) {
	n := startChain(t, 200, 200)
	n.exchangeMessages()
	n.powerOff(n.listReplicas(alpha))
	send := &ir.Send{Destination: alpha, Application: "inbox", Timeout: ir.Hour}
	id := n.submitTransaction(beta, n.SignOperations(beta, send)).Results[0].Sent[0]
	n.installRevision(beta, registry.Records{Applications: []registry.Application{*n.current.GetApplication("inbox")}})
	n.powerOff(n.listReplicas(beta))
	n.setClocks(alpha, 2*time.Hour)
	n.setClocks(beta, 2*time.Hour)
	n.startAll(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta)))
	n.requireWait(beta, witness.Blocker{Ledger: gamma, Reason: witness.BlockClock})

	// Neither a new leader nor a restart takes the wrong time for a measured one.
	leader, _ := n.findWaitingLeader(beta)
	n.Start(leader)
	n.requireWait(beta, witness.Blocker{Ledger: gamma, Reason: witness.BlockClock})
	for _, name := range slices.Concat(n.listReplicas(alpha), n.listReplicas(beta)) {
		if _, isKnown := n.GetReplica(name).GetTimeBounds(); isKnown {
			t.Errorf("%s would save the unchecked time", name)
		}
	}
	n.setClocks(alpha, 0)
	n.setClocks(beta, 0)
	if verdict := n.waitForVerdict(id); verdict != ir.VerdictExecuted {
		t.Errorf("the verdict is %s, expected executed", verdict)
	}
}

func TestRebootedLedgerWithRightClocksCanSkipAWitnessThatIsBehind(t *testing.T) {
	n := startPair(t, "light_client")
	n.exchangeMessages()
	n.powerOff(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta)))
	n.World.RunFor(time.Minute)
	n.setClocks(beta, -30*time.Second)
	n.startAll(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta)))
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockClock})
	n.skipWitness(alpha, beta)
	n.waitForLeader(beta)
}

func TestReadAfterARebootWithClocksThatAreBehindSeesEveryConfirmedSend(t *testing.T) {
	n := startChain(t, 20_000, 200)
	n.powerOff(n.listRelayers())
	id := n.saveMessage(alpha, "confirmed")
	n.setClocks(alpha, -15*time.Second)
	n.startAll(n.listReplicas(alpha))
	for isRead := false; !isRead; {
		n.waitForLeader(alpha)
		leader, isDone := n.GetLeader(alpha), false
		n.World.Post(leader, func() {
			n.GetReplica(leader).Read(func(machine statemachine.Machine, err *ir.Error) {
				if isDone, isRead = true, err == nil; isRead {
					if status, _ := machine.(*gateway.Gateway).GetSourceStatus(id); status.Header.ID != id {
						t.Errorf("a read returns %+v for the confirmed message", status)
					}
				}
			})
		})
		n.waitUntil("the read ends", func() bool { return isDone })
	}
}

func TestClocksThatAreCorrectedWhileTheWitnessIsSilentSetTheTime(t *testing.T) {
	n := startPair(t, "light_client")
	n.exchangeMessages()
	n.powerOff(slices.Concat(n.listReplicas(alpha), n.listReplicas(beta)))
	n.World.RunFor(time.Minute)
	n.setClocks(alpha, 48*time.Hour)
	n.startAll(n.listReplicas(alpha))
	n.requireWait(alpha, witness.Blocker{Ledger: beta, Reason: witness.BlockSilent})
	n.setClocks(alpha, 0)
	n.World.RunFor(time.Second)
	n.skipWitness(alpha, beta)
	n.callAlpha()
	if lead := n.getOverview(alpha).Time.Sub(ir.Time(n.World.Now().UnixMilli())); lead > 0 || lead < -ir.Second {
		t.Errorf("the last block's time is %d ms ahead of the corrected clocks, expected -1000 to 0", lead)
	}
}
