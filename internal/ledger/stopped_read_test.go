package ledger

import (
	"testing"
	"time"

	"github.com/fallowmere/hopgate/internal/ledger/clientwire"
	"github.com/fallowmere/hopgate/internal/ledger/proxy"
	"github.com/fallowmere/hopgate/ir"
)

// startStoppedLeader returns a group whose restarted leader waits for its witness, with a stopped machine.
func startStoppedLeader(t *testing.T) (g *testGroup, leader, follower *testReplica) {
	g = newTestGroup(t, 1, 4, nil)
	g.witness = &testWitness{hasConflict: true, isStopped: true}
	g.start(g.replicas...)
	leader = g.waitForLeader()
	follower = g.getOthers(leader)[0]
	g.waitUntil("current follower", 5*time.Second, func() bool { return follower.Peek() != nil })
	return g, leader, follower
}

// A stopped machine refuses each request itself, and says why.
func TestWaitingLeaderConfirmsTheReadsOfStoppedMachines(t *testing.T) {
	t.Parallel()
	g, leader, follower := startStoppedLeader(t)
	g.expectCode(g.read(leader), "")
	g.expectCode(g.read(follower), "")
}

func TestReadFailsIfTheStopEndsDuringItsConfirmation(t *testing.T) {
	t.Parallel()
	for _, isOnLeader := range []bool{true, false} {
		g, leader, reader := startStoppedLeader(t)
		if isOnLeader {
			reader = leader
		}
		g.world.Filter = func(_, _ string, frame []byte) bool {
			if len(decodeRaftFrame(frame).GetContext()) > 0 {
				g.witness.isStopped = false
			}
			return true
		}
		g.expectCode(g.read(reader), ir.CodeUnavailable)
	}
}

func TestStoppedLeaderConfirmsNoReadOfAFollowerWhoseStopHasEnded(t *testing.T) {
	t.Parallel()
	g, _, follower := startStoppedLeader(t)
	follower.hasEndedStop = true
	g.expectCode(g.read(follower), ir.CodeUnavailable)
	if follower.uptime.HasRunningMajority() {
		t.Fatal("the follower takes the confirmation for a proof that a leader has served")
	}
}

func TestReadThatStartsBeforeTheStopIsConfirmedAfterIt(t *testing.T) {
	t.Parallel()
	g, _, follower := startStoppedLeader(t)
	follower.hasEndedStop = true
	result := g.read(follower)
	g.world.RunFor(100 * time.Millisecond)
	follower.hasEndedStop = false
	g.expectCode(result, "")
}

func TestAgentGetsNoAnswerIfTheStopEndsDuringItsQuery(t *testing.T) {
	t.Parallel()
	g, leader, _ := startStoppedLeader(t)
	g.submit(leader, "revocation")
	g.waitUntil("pending block", time.Second, func() bool { return leader.pipeline.findOldestBlock() != nil })
	// The query uses the lease, and waits for that block.
	g.world.RunFor(leader.pipeline.findOldestBlock().finalAt - leader.clock.GetQuorumTime() - time.Millisecond)
	isAnswered := false
	g.world.Post(leader.name, func() {
		leader.env.RunEvent(func() {
			leader.answerWhenCurrent(proxy.Route{Name: "agent"}, clientwire.Request{}, func([]byte, *ir.Error) {}, func() { isAnswered = true })
		})
		g.witness.isStopped = false
	})
	if g.world.RunFor(5 * time.Second); isAnswered {
		t.Fatal("the waiting leader has answered from a state that lacks blocks")
	}
}
