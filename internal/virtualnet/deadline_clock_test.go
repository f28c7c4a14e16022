package virtualnet_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/ir"
)

// hideWitnessTime gives alpha a leader that does not learn beta's time, and so accepts sends while it is behind.
func (n *pair) hideWitnessTime() {
	hasNewLeader := false
	n.World.Filter = func(from, _ string, frame []byte) bool {
		return clientwire.Kind(frame[0]) != clientwire.KindWitnessQuery || !slices.Contains(n.listReplicas(alpha), from) ||
			hasNewLeader && len(n.GetReplica(from).ListBlockers()) > 0
	}
	n.Start(n.GetLeader(alpha))
	n.World.RunFor(2 * time.Second)
	hasNewLeader = true // After a later restart of the group, a waiting leader needs its witness.
}

// The source follows small backward steps, and refuses their correction in one step.
func TestSourceThatIsBehindRefusesSendsUntilItsClocksAreAccepted(t *testing.T) {
	const step, lag = 200 * time.Millisecond, 12 * time.Second
	n := startPair(t, "light_client")
	n.exchangeMessages()
	for offset := step; offset <= lag; offset += step {
		n.setClocks(alpha, -(offset % lag)) // The last step is the correction.
		n.World.RunFor(time.Second)
	}
	send := n.SignOperations(alpha, &ir.Send{Destination: beta, Application: "inbox", Timeout: 10 * ir.Second})
	if err := n.submitTransaction(alpha, send).Err; err == nil || !strings.Contains(err.Detail, "accept-clock") {
		t.Fatalf("the send has the error %v, expected one that names accept-clock", err)
	}
	n.waitForExecution(n.saveMessage(beta, "to the ledger that is behind"))

	n.World.PowerOff(n.GetLeader(alpha))
	n.waitForLeader(alpha)
	n.World.RunFor(time.Second)
	n.requireCode(ir.CodeOverloaded, alpha, send)

	name := n.GetLeader(alpha)
	n.World.Post(name, func() {
		leader := n.GetReplica(name)
		if err := leader.AcceptClockOffset(leader.GetStatus().ClockOffset.Std()); err != nil {
			t.Error(err)
		}
	})
	n.waitForExecution(n.submitTransaction(alpha, send).Results[0].Sent[0])
}

func TestLedgerRefusesSendsOnceItsNeighbourAcceptsTheirCommonStep(t *testing.T) {
	n := startPair(t, "light_client")
	n.World.RunFor(10 * time.Minute) // The first poll of the witnesses ends.
	n.setClocks(beta, time.Minute)
	n.setAlphaClocks(time.Minute)
	n.saveMessage(beta, "before the step")
	n.acceptAlphaClocks(time.Minute)
	n.requireCode(ir.CodeOverloaded, beta, n.signSend(beta, "after the step"))
}

// The source's run equals one in which the destination's clocks are ahead.
func TestKnownIssueSourceWhoseClocksStayBehindSetsEarlyDeadlines(t *testing.T) {
	const step, lag = 200 * time.Millisecond, 12 * time.Second
	n := startPair(t, "light_client")
	n.exchangeMessages()
	for offset := step; offset <= lag; offset += step {
		n.setClocks(alpha, -offset)
		n.World.RunFor(time.Second)
	}
	send, sentAt := &ir.Send{Destination: beta, Application: "inbox", Timeout: 10 * ir.Second}, n.World.Elapsed()
	id := n.submitTransaction(alpha, n.SignOperations(alpha, send)).Results[0].Sent[0]
	isEarly := n.waitForVerdict(id) == ir.VerdictExpired && n.World.Elapsed()-sentAt < send.Timeout.Std()
	knownissue.Expect(t, isEarly, "a message expires before its timeout has passed")
}

func TestWrongStepOfEitherLedgersClocksRefusesNoSend(t *testing.T) {
	for _, stepped := range [][]ir.LedgerID{{alpha}, {beta}, {alpha, beta}} {
		n := startPair(t, "light_client")
		n.exchangeMessages()
		for _, id := range stepped {
			n.setClocks(id, time.Hour)
		}
		n.World.RunFor(5 * time.Second)
		n.exchangeMessages()
	}
}
