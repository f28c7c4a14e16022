package virtualnet_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/knownissue"
	"github.com/fallowmere/hopgate/internal/ledger/witness"
	"github.com/fallowmere/hopgate/internal/topology"
	"github.com/fallowmere/hopgate/ir"
)

// requireTimeOffset checks that the time of a new block of the ledger id is expected ahead of true time.
func (n *pair) requireTimeOffset(id ir.LedgerID, expected time.Duration) {
	n.t.Helper()
	n.requireCode("", id, n.SignOperations(id, &ir.Call{Application: "lending", Input: []byte(`{}`)}))
	offset := n.getOverview(id).Time.Std().Sub(n.World.Now())
	if (offset - expected).Abs() > 500*time.Millisecond {
		n.t.Fatalf("the time of ledger %d is %s ahead of true time, expected %s", id, offset, expected)
	}
}

// Block time follows each backward step of at most 250 ms, but not their correction.
func TestSourceCatchesUpAfterTheCorrectionOfSlowClocks(t *testing.T) {
	const step = 200 * time.Millisecond
	for _, lag := range []time.Duration{2 * time.Second, 12 * time.Second} {
		n := startPair(t, "light_client")
		n.exchangeMessages()
		for offset := step; offset <= lag; offset += step {
			n.setClocks(alpha, -offset)
			n.World.RunFor(time.Second)
		}
		n.requireTimeOffset(alpha, -lag)
		n.setClocks(alpha, 0)
		n.World.RunFor(500 * time.Millisecond)
		send := n.SignOperations(alpha, &ir.Send{Destination: beta, Application: "inbox", Timeout: 2 * ir.Second})
		n.waitForExecution(n.submitTransaction(alpha, send).Results[0].Sent[0])
		if offset := n.GetReplica(n.GetLeader(alpha)).GetStatus().ClockOffset; offset != 0 {
			t.Errorf("alpha still refuses a step of %d ms", offset)
		}
	}
}

// The backup's disks continue the block time from before the step.
func TestRestoreFromBeforeAnAcceptedStepCatchesUp(t *testing.T) {
	n := startPair(t, "light_client")
	n.saveMessage(alpha, "kept")
	n.setClocks(beta, time.Minute)
	n.setAlphaClocks(time.Minute)
	disks := n.backUpAlpha()
	n.acceptAlphaClocks(time.Minute)
	n.saveMessage(alpha, "lost")
	n.powerOff(n.listReplicas(alpha))
	n.signRestore(beta)
	n.restartFrom(disks)
	n.waitForLeader(alpha)
	n.requireTimeOffset(alpha, time.Minute)
}

func TestDueHandlerRunsAtTheTimeOfALedgerThatHasCaughtUp(t *testing.T) {
	const step = time.Hour
	for name, injectFault := range map[string]func(*pair){
		"no fault":   func(*pair) {},
		"clock jump": func(n *pair) { n.World.SetClockOffset(n.listReplicas(alpha)[0], 2*step) },
		"new leader that learns the lag": func(n *pair) {
			n.World.Filter = func(from, _ string, _ []byte) bool { return !slices.Contains(n.listReplicas(alpha), from) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startPair(t, "light_client")
			deferred := n.saveMessage(beta, "deferred")
			n.setClocks(beta, step)
			n.setAlphaClocks(step)
			injectFault(n)
			n.acceptClocks(beta, step)
			n.World.RunFor(time.Minute)
			n.World.Filter = nil
			n.waitForVerdict(deferred)
			elapsed, err := time.ParseDuration(string(n.GetGateway(alpha).GetDestinationStatus(deferred).Outcome.Result))
			if n.requireNoError(err); elapsed < step {
				t.Fatalf("the handler has run at a block time of %s after the start, expected at least %s", elapsed, step)
			}
		})
	}
}

func TestNewLeaderAdmitsNoSendBeforeItKnowsItsLag(t *testing.T) {
	n := startPair(t, "light_client")
	n.setClocks(beta, time.Minute)
	n.setAlphaClocks(time.Minute)
	n.World.Partition(n.listReplicas(alpha), n.listReplicas(beta))
	n.acceptClocks(beta, time.Minute)
	send := n.SignOperations(alpha, &ir.Send{Destination: beta, Application: "inbox", Timeout: 10 * ir.Second})
	n.World.PowerOff(n.GetLeader(alpha))
	n.waitForLeader(alpha)
	n.requireCode(ir.CodeOverloaded, alpha, send)
	n.World.Heal()
	n.World.RunFor(time.Second)
	n.waitForExecution(n.submitTransaction(alpha, send).Results[0].Sent[0])
}

func TestAcceptedStepReachesEveryLedgerWithThoseClocks(t *testing.T) {
	n := startChain(t, 200, 200)
	n.World.RunFor(10 * time.Minute) // The first poll of the witnesses ends.
	for _, id := range []ir.LedgerID{alpha, beta, gamma} {
		n.setClocks(id, time.Minute)
	}
	n.World.RunFor(2 * time.Second)
	n.requireTimeOffset(alpha, 0)
	n.acceptClocks(gamma, time.Minute)
	n.requireTimeOffset(alpha, time.Minute)
	n.requireTimeOffset(beta, time.Minute)
}

func TestLedgerStepsToTheEarlierOfItsClocksAndItsWitness(t *testing.T) {
	for clockOffset, expected := range map[time.Duration]time.Duration{
		0: 0, 30 * time.Second: 30 * time.Second, time.Hour: time.Minute,
	} {
		n := startPair(t, "light_client")
		n.setClocks(beta, time.Minute)
		n.setAlphaClocks(clockOffset)
		n.acceptClocks(beta, time.Minute)
		n.World.RunFor(time.Minute)
		n.requireTimeOffset(alpha, expected)
		n.startAll(n.listReplicas(alpha)) // A block has stored the step.
		n.waitForLeader(alpha)
		n.requireTimeOffset(alpha, expected)
	}
}

// The clocks of the added ledger agree with those of its neighbour, which would follow its time.
func TestLedgerThatIsAddedDuringAWrongStepMovesNoTime(t *testing.T) {
	for _, links := range [][]topology.Link{{{Between: []string{"alpha", "gamma"}, Protocol: "light_client"}}, nil} {
		n := startPair(t, "light_client")
		n.setClocks(beta, time.Hour)
		n.setAlphaClocks(time.Hour)
		extension, err := topology.Extend(n.current, []topology.Ledger{{Name: "gamma", Replicas: 4}}, links,
			topology.Options{Protocols: n.Protocols, Random: rand.NewChaCha8([32]byte{1})})
		n.requireNoError(err)
		maps.Copy(n.ProcessKeys, extension.ProcessKeys)
		n.installRevision(alpha, extension.Records)
		added := n.current.GetValidators(gamma).Members
		setAddedClocks := func(offset time.Duration) {
			for _, name := range added {
				n.World.SetClockOffset(name, offset)
			}
		}
		setAddedClocks(time.Hour)
		for _, name := range added {
			n.Add(name, n.current)
		}
		if n.World.RunUntil(func() bool { return n.GetLeader(gamma) != "" }, time.Minute) {
			t.Fatal("gamma serves, expected it to wait for the time of alpha")
		}
		n.requireTimeOffset(alpha, 0)
		setAddedClocks(0)
		n.waitForLeader(gamma)
		n.requireTimeOffset(gamma, 0)
	}
}

// The rebooted ledger reports the time of its clocks, which nothing has confirmed.
func TestUncheckedTimeOfARebootedNeighbourMovesNoTime(t *testing.T) {
	n := startPair(t, "light_client")
	n.exchangeMessages()
	n.setAlphaClocks(time.Hour)
	n.powerOff(n.listReplicas(beta))
	n.setClocks(beta, time.Hour)
	n.startAll(n.listReplicas(beta))
	n.World.RunFor(10 * time.Second)
	n.requireTimeOffset(alpha, 0)
	if _, blockers := n.findWaitingLeader(beta); len(blockers) != 1 || blockers[0].Reason != witness.BlockClock {
		t.Fatalf("the blockers of beta are %+v, expected the time of alpha", blockers)
	}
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

// Its clocks and its witness agree, but a witness confirms only a step of over 1 s.
func TestKnownIssueLedgerThatIsUnderASecondBehindDoesNotCatchUp(t *testing.T) {
	const step, lag = 200 * time.Millisecond, 800 * time.Millisecond
	n := startPair(t, "light_client")
	n.exchangeMessages()
	for offset := step; offset <= lag; offset += step {
		n.setClocks(alpha, -offset)
		n.World.RunFor(time.Second)
	}
	n.setClocks(alpha, 0)
	n.World.RunFor(time.Minute)
	n.exchangeMessages()
	offset := n.GetReplica(n.GetLeader(alpha)).GetStatus().ClockOffset.Std()
	knownissue.Expect(t, offset > lag/2, "a minute after the correction of its clocks, a ledger is still "+offset.String()+" behind")
}

func TestWrongStepOfEitherLedgersClocksMovesNoTime(t *testing.T) {
	for _, stepped := range [][]ir.LedgerID{{alpha}, {beta}, {alpha, beta}} {
		n := startPair(t, "light_client")
		n.exchangeMessages()
		for _, id := range stepped {
			n.setClocks(id, time.Hour)
		}
		n.World.RunFor(5 * time.Second)
		n.exchangeMessages()
		n.requireTimeOffset(alpha, 0)
		n.requireTimeOffset(beta, 0)
	}
}

func TestLedgerDoesNotFollowItsClocksBeyondItsWitnessByLessThanASecond(t *testing.T) {
	n := startPair(t, "light_client")
	n.setClocks(beta, time.Minute)
	n.setAlphaClocks(time.Minute + 900*time.Millisecond)
	n.acceptClocks(beta, time.Minute)
	n.World.RunFor(10 * time.Second)
	n.requireTimeOffset(alpha, time.Minute)
}
