package virtualnet_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger"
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
	inbound := n.saveMessage(beta, "to the ledger that is behind")

	n.World.PowerOff(n.GetLeader(alpha))
	for range 2000 { // A client repeats its send while the new leader asks its witness.
		if n.World.RunFor(time.Millisecond); n.GetLeader(alpha) != "" {
			n.requireCode(ir.CodeOverloaded, alpha, send)
		}
	}

	name := n.GetLeader(alpha)
	n.World.Post(name, func() {
		leader := n.GetReplica(name)
		if err := leader.AcceptClockOffset(leader.GetStatus().ClockOffset.Std()); err != nil {
			t.Error(err)
		}
	})
	n.waitForExecution(n.submitTransaction(alpha, send).Results[0].Sent[0])
	n.waitForExecution(inbound)
}

// startLaggingAlpha returns a network in which alpha is behind, with a message that alpha has deferred and one whose
// callback on alpha sends.
func startLaggingAlpha(t *testing.T) (n *pair, deferred, first ir.MessageID) {
	n = startPair(t, "light_client")
	deferred = n.saveMessage(beta, "deferred")
	n.World.RunFor(2 * time.Second)
	n.powerOff(n.listRelayers())
	first = n.saveMessage(alpha, "first")
	n.setClocks(beta, time.Minute)
	n.setAlphaClocks(time.Minute)
	n.acceptClocks(beta, time.Minute)
	n.startAll(n.listRelayers())
	return n, deferred, first
}

// A leader must close one block to serve reads, and that block runs the handlers that are due.
func TestKnownIssueNewLeaderThatIsBehindRunsDueHandlers(t *testing.T) {
	n, _, _ := startLaggingAlpha(t)
	n.World.RunFor(time.Minute)
	n.World.PowerOff(n.GetLeader(alpha))
	n.World.RunFor(5 * time.Second)
	knownissue.Expect(t, n.getOverview(alpha).Totals.Executed > 0, "a handler runs while its ledger is behind")
}

// The leader closes a block to store the correction of the clock that has jumped.
func TestKnownIssueClockJumpOnALedgerThatIsBehindRunsDueHandlers(t *testing.T) {
	n, _, _ := startLaggingAlpha(t)
	n.World.RunFor(time.Minute)
	n.World.SetClockOffset(n.listReplicas(alpha)[0], time.Hour)
	n.World.RunFor(5 * time.Second)
	knownissue.Expect(t, n.getOverview(alpha).Totals.Executed > 0, "a handler runs while its ledger is behind")
}

// Block time follows each backward step of at most 250 ms, but not their correction.
func TestKnownIssueCorrectionOfSlowClocksStopsTheirLedger(t *testing.T) {
	n := startPair(t, "light_client")
	for stepCount := range time.Duration(11) {
		n.setAlphaClocks(-stepCount * 200 * time.Millisecond)
	}
	n.saveMessage(alpha, "before the correction")
	n.setAlphaClocks(0)
	n.World.RunFor(time.Minute)
	err := n.submitTransaction(alpha, n.signSend(alpha, "after the correction")).Err
	knownissue.Expect(t, err != nil && strings.Contains(err.Detail, "accept-clock"), "a ledger with correct clocks refuses writes")
}

// The backup's disks continue the block time from before the step.
func TestKnownIssueRestoreFromBeforeAnAcceptedStepRefusesWrites(t *testing.T) {
	n := startPair(t, "light_client")
	n.saveMessage(alpha, "kept")
	n.setClocks(beta, time.Minute)
	n.setAlphaClocks(time.Minute)
	disks := n.backUpAlpha()
	n.acceptAlphaClocks(time.Minute)
	n.acceptClocks(beta, time.Minute)
	n.saveMessage(alpha, "lost")
	n.powerOff(n.listReplicas(alpha))
	n.signRestore(beta)
	n.restartFrom(disks)
	n.waitForLeader(alpha)
	n.World.RunFor(time.Minute)
	err := n.submitTransaction(alpha, n.signSend(alpha, "after the restore")).Err
	knownissue.Expect(t, err != nil && strings.Contains(err.Detail, "accept-clock"), "a restored ledger with correct clocks refuses writes")
}

func TestLedgerStaysBehindWhileItsWitnessRestarts(t *testing.T) {
	n, _, _ := startLaggingAlpha(t)
	n.powerOff(n.listReplicas(beta))
	n.setClocks(beta, time.Hour)
	n.startAll(n.listReplicas(beta))
	n.World.RunFor(5 * time.Second)
	if name, _ := n.findWaitingLeader(beta); name == "" {
		t.Fatal("beta serves, expected it to wait for the time of alpha")
	}
	n.requireCode(ir.CodeOverloaded, alpha, n.signSend(alpha, "early"))
}

func TestLedgerThatIsBehindRunsNoHandlerUntilItsClocksAreAccepted(t *testing.T) {
	n, deferred, first := startLaggingAlpha(t)
	leader := n.GetLeader(alpha)
	n.Start(slices.DeleteFunc(slices.Clone(n.listReplicas(alpha)), func(name string) bool { return name == leader })[0])
	height := n.getOverview(alpha).Height
	n.World.RunFor(time.Minute)
	if overview := n.getOverview(alpha); overview.Height != height {
		t.Fatalf("alpha has gone from height %d to %d with the totals %+v, expected no block", height, overview.Height, overview.Totals)
	}
	n.acceptAlphaClocks(time.Minute)
	n.waitForExecution(deferred)
	n.waitForExecution(first)
	n.waitForExecution(ir.MessageID{Stream: first.Stream, Sequence: first.Sequence + 1})
}

func TestSourceRefusesSendsOnceADistantLedgerAcceptsTheirCommonStep(t *testing.T) {
	n := startChain(t, 200, 200)
	n.exchangeMessages()
	setAllClocks := func(offset time.Duration) {
		for _, id := range []ir.LedgerID{alpha, beta, gamma} {
			n.setClocks(id, offset)
		}
		n.World.RunFor(2 * time.Second)
	}
	setAllClocks(time.Minute)
	n.acceptClocks(gamma, time.Minute)
	n.requireCode(ir.CodeOverloaded, alpha, n.signSend(alpha, "after the step"))
	setAllClocks(0)
	n.exchangeMessages()
}

// The rebooted ledger reports the time of its clocks, which nothing has confirmed.
func TestUncheckedTimeOfARebootedNeighbourRefusesNoSend(t *testing.T) {
	n := startPair(t, "light_client")
	n.exchangeMessages()
	n.setAlphaClocks(time.Hour)
	n.powerOff(n.listReplicas(beta))
	n.setClocks(beta, time.Hour)
	n.startAll(n.listReplicas(beta))
	n.World.RunFor(10 * time.Second)
	n.saveMessage(alpha, "at the right time")
	if _, blockers := n.findWaitingLeader(beta); len(blockers) != 1 || blockers[0].Reason != ledger.BlockClock {
		t.Fatalf("the blockers of beta are %+v, expected the time of alpha", blockers)
	}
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
